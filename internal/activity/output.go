package activity

import (
	"io"
	"sync"
	"time"
)

const (
	// outputPatience is how long a line waits to be written before its reader counts as stalled.
	outputPatience = 20 * time.Millisecond
	// outputBytes is how much waits for a stalled reader.
	outputBytes = 1 << 20
)

// An Output keeps a process running when whatever reads its log stops reading. While the reader
// keeps up, a line has been written when Write returns, so a crash loses none.
type Output struct {
	to      io.Writer
	dropped func(lines int)

	mu      sync.Mutex
	queued  []byte
	lost    int
	stalled bool
	idle    chan struct{} // closed when the writing goroutine ends; nil if there is none
}

// NewOutput calls dropped, which may log, when a reader that has missed lines reads again.
func NewOutput(to io.Writer, dropped func(lines int)) *Output {
	return &Output{to: to, dropped: dropped}
}

// Write takes one line, and never fails.
func (o *Output) Write(line []byte) (int, error) {
	o.mu.Lock()
	if len(o.queued) >= outputBytes {
		o.lost++
	} else {
		o.queued = append(o.queued, line...)
	}
	if o.idle == nil {
		o.idle = make(chan struct{})
		go o.drain()
	}
	stalled := o.stalled
	o.mu.Unlock()
	if !stalled {
		o.Flush(outputPatience)
	}
	return len(line), nil
}

// Flush waits until all is written, but no longer than limit.
func (o *Output) Flush(limit time.Duration) {
	o.mu.Lock()
	idle := o.idle
	o.mu.Unlock()
	if idle == nil {
		return
	}
	select {
	case <-idle:
	case <-time.After(limit):
		o.mu.Lock()
		o.stalled = o.idle == idle
		o.mu.Unlock()
	}
}

func (o *Output) drain() {
	o.mu.Lock()
	for len(o.queued) > 0 {
		lines := o.queued
		o.queued = nil
		o.mu.Unlock()
		_, _ = o.to.Write(lines) // there is nowhere to report a failure
		o.mu.Lock()
	}
	close(o.idle)
	lost := o.lost
	o.idle, o.stalled, o.lost = nil, false, 0
	o.mu.Unlock()
	if lost > 0 {
		o.dropped(lost)
	}
}
