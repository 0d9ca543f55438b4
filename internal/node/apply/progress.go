package apply

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// progress is the applied index, and those who wait for it to grow.
type progress struct {
	applied atomic.Uint64

	waitersMu sync.Mutex
	waiters   []waiter
}

type waiter struct {
	index   uint64
	reached chan struct{}
}

// Applied returns an index that every view pinned from now on has reached.
func (p *progress) Applied() uint64 { return p.applied.Load() }

// Await returns once index has been applied, or with the cause of ctx's end.
func (p *progress) Await(ctx context.Context, index uint64) error {
	if p.Applied() >= index {
		return nil
	}
	w := waiter{index, make(chan struct{})}
	p.waitersMu.Lock()
	if p.Applied() >= index {
		p.waitersMu.Unlock()
		return nil
	}
	p.waiters = append(p.waiters, w)
	p.waitersMu.Unlock()

	select {
	case <-w.reached:
		return nil
	case <-ctx.Done():
		p.waitersMu.Lock()
		defer p.waitersMu.Unlock()
		p.waiters = slices.DeleteFunc(p.waiters, func(other waiter) bool { return other == w })
		if p.Applied() >= index {
			return nil
		}
		return context.Cause(ctx)
	}
}

func (p *progress) advance(index uint64) {
	p.waitersMu.Lock()
	defer p.waitersMu.Unlock()
	p.applied.Store(index)
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		if w.index > index {
			return false
		}
		close(w.reached)
		return true
	})
}
