package backend

import (
	"context"
	"sync"
	"time"
)

// A hold is a pin of its own on a commit, for a transfer.
//
// It is bounded even if its user stops reading: past the limits it lets go of
// the file, and fails with ErrPinExpired. The limit in time counts from the last
// read, so a copy that goes on may take as long as it needs.
type hold struct {
	mu       sync.Mutex
	base     *base // nil once released
	stopWait func() bool
}

// take pins the live file's last commit, and returns that for the caller to look at.
func (o *hold) take(h *Handle) (*base, error) {
	shared, err := h.pinFile()
	if err != nil {
		return nil, err
	}
	defer shared.release()
	b := shared.fork(h.limits)
	b.lastCopied.Store(new(time.Now()))
	o.mu.Lock()
	defer o.mu.Unlock()
	o.base, o.stopWait = b, context.AfterFunc(b.life, o.Release)
	return b, nil
}

// Release drops the pin. It may be called more than once.
func (o *hold) Release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.base != nil {
		o.stopWait()
		o.base.release()
		o.base = nil
	}
}

// use calls read with the file, which stays pinned just for that call.
func (o *hold) use(read func(*base) error) error {
	o.mu.Lock()
	b := o.base
	if b == nil {
		o.mu.Unlock()
		return ErrPinExpired
	}
	b.retain()
	o.mu.Unlock()
	defer b.release()
	b.lastCopied.Store(new(time.Now()))
	return read(b)
}

// pinFile pins the live file's last commit, without the changes on top.
func (h *Handle) pinFile() (*base, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return nil, h.err
	}
	b := h.view.Load().base
	b.retain()
	return b, nil
}
