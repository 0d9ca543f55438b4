package server

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/pump"
)

// logBacklog is the most bytes that wait for a stalled reader.
const logBacklog = 1 << 20

// A LogWriter keeps a log that nobody reads from stopping the replica. It drops
// the lines that it has no room for.
type LogWriter struct {
	// Dropped, if set before the first Write, is told how many once the log moves again.
	Dropped func(lines int64)

	out              io.Writer
	queue            pump.Queue[logLine]
	waiting, dropped atomic.Int64 // bytes, and lines
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// NewLogWriter returns a LogWriter that writes to out.
func NewLogWriter(out io.Writer) *LogWriter {
	w := &LogWriter{out: out}
	w.queue.Init(w.drain)
	return w
}

// Write takes one line.
func (w *LogWriter) Write(text []byte) (int, error) {
	switch ahead := w.waiting.Load(); {
	case ahead > logBacklog:
		w.dropped.Add(1)
	case ahead > 0:
		w.push(text)
	default:
		w.await(text, logTimeout)
	}
	return len(text), nil
}

// Flush waits a little for the lines so far.
func (w *LogWriter) Flush() { w.await(nil, logFarewell) }

func (w *LogWriter) push(text []byte) (written <-chan struct{}) {
	line := logLine{bytes.Clone(text), make(chan struct{})}
	w.waiting.Add(int64(len(text)))
	w.queue.Push(line)
	return line.written
}

func (w *LogWriter) await(text []byte, patience time.Duration) {
	select {
	case <-w.push(text):
	case <-time.After(patience):
	}
}

func (w *LogWriter) drain(lines []logLine) {
	for _, line := range lines {
		if len(line.text) > 0 {
			_, _ = w.out.Write(line.text) // there is nowhere to report it
		}
		w.waiting.Add(-int64(len(line.text)))
		close(line.written)
	}
	if w.waiting.Load() <= logBacklog && w.Dropped != nil {
		if lines := w.dropped.Swap(0); lines > 0 {
			w.Dropped(lines)
		}
	}
}
