package rpc

import (
	"runtime"
	"sync"
)

// maxIdleWorkers bounds the goroutines kept for reuse.
const maxIdleWorkers = 1024

type task interface{ run() }

// workers runs each task on a goroutine of its own, reusing those whose
// stacks have already grown.
type workers struct {
	mu     sync.Mutex
	idle   []chan task // most recently used last
	closed bool
	all    sync.WaitGroup
}

func (w *workers) start(t task) {
	w.mu.Lock()
	n := len(w.idle)
	if n == 0 {
		w.mu.Unlock()
		w.all.Go(func() { w.work(t) })
		return
	}
	inbox := w.idle[n-1]
	w.idle = w.idle[:n-1]
	w.mu.Unlock()
	inbox <- t
}

func (w *workers) work(t task) {
	inbox := make(chan task, 1)
	for ; t != nil; t = <-inbox {
		t.run()
		if !w.rest(inbox) {
			return
		}
	}
}

func (w *workers) rest(inbox chan task) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || len(w.idle) >= maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, inbox)
	return true
}

// trim ends the quarter of the idle workers that have rested longest.
func (w *workers) trim() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dismiss(len(w.idle) / 4)
}

func (w *workers) dismiss(n int) {
	for _, inbox := range w.idle[:n] {
		close(inbox)
	}
	w.idle = w.idle[n:]
}

// close waits for every task.
func (w *workers) close() {
	w.mu.Lock()
	w.closed = true
	w.dismiss(len(w.idle))
	w.mu.Unlock()
	w.all.Wait()
}

// lateFlush is the task of flushing a connection once the goroutines that are
// ready to run have added their replies.
type lateFlush conn

func (f *lateFlush) run() {
	runtime.Gosched()
	c := (*conn)(f)
	c.mu.Lock()
	defer c.unlock()
	c.flush()
}
