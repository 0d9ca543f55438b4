// Package workers runs each task on a goroutine of its own, reusing those whose
// stacks have already grown. Growing a fresh stack costs more than many tasks do.
package workers

import "sync"

// maxIdle bounds the goroutines kept for reuse.
const maxIdle = 1024

// A Task is an interface so that starting one need not allocate a closure.
type Task interface{ Run() }

// A Func is a Task that is a closure.
type Func func()

// Run implements Task.
func (f Func) Run() { f() }

// A Pool is a set of goroutines. It never makes a task wait.
type Pool struct {
	mu     sync.Mutex
	idle   []chan Task // most recently used last
	count  int         // idle or not
	closed bool
	ended  sync.Cond
}

// NewPool returns a pool with no goroutines yet.
func NewPool() *Pool {
	p := &Pool{}
	p.ended.L = &p.mu
	return p
}

// Start runs a task.
func (p *Pool) Start(t Task) {
	p.mu.Lock()
	n := len(p.idle)
	if n == 0 {
		p.count++
		p.mu.Unlock()
		go p.work(t)
		return
	}
	inbox := p.idle[n-1]
	p.idle = p.idle[:n-1]
	p.mu.Unlock()
	inbox <- t
}

func (p *Pool) work(t Task) {
	for inbox := make(chan Task, 1); t != nil; t = <-inbox {
		if t.Run(); !p.rest(inbox) {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count--; p.count == 0 {
		p.ended.Broadcast()
	}
}

func (p *Pool) rest(inbox chan Task) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) >= maxIdle {
		return false
	}
	p.idle = append(p.idle, inbox)
	return true
}

// Trim ends the quarter of the idle goroutines that have rested longest.
func (p *Pool) Trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dismiss(len(p.idle) / 4)
}

func (p *Pool) dismiss(n int) {
	for _, inbox := range p.idle[:n] {
		close(inbox)
	}
	p.idle = p.idle[n:]
}

// Close waits until no goroutine is left. Later tasks still run, on goroutines
// that are not kept.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.dismiss(len(p.idle))
	for p.count > 0 {
		p.ended.Wait()
	}
}
