package api

import (
	"context"
	"sync"

	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
)

// withdrawals takes back the keys of the Lock and Campaign calls that have failed. It repeats each until the outcome is definite.
type withdrawals struct {
	server *server
	life   context.Context
	end    context.CancelFunc

	mu      sync.Mutex
	closed  bool
	pending sync.WaitGroup
}

func newWithdrawals(s *server) *withdrawals {
	life, end := context.WithCancel(context.Background())
	return &withdrawals{server: s, life: life, end: end}
}

// start returns a channel that is closed once the withdrawal has ended.
func (w *withdrawals) start(call *rpc.Stream, c contender) <-chan struct{} {
	account := call.AccountIn(w.server.replica.Watches().Pool())
	charge, done := int64(waiterBytes+requestCopies*len(c.key.Key)), make(chan struct{})
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		close(done)
		return done
	}
	account.Add(charge)
	w.pending.Go(func() {
		defer close(done)
		defer account.Add(-charge)
		retry(w.life, untilWithdrawn, func() bool { return w.try(c) == nil })
	})
	return done
}

// close gives those that are left until ctx ends.
func (w *withdrawals) close(ctx context.Context) {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	defer context.AfterFunc(ctx, w.end)()
	w.pending.Wait()
}

// try goes past the guard and the caller's rights, since a refusal would keep everyone else waiting.
func (w *withdrawals) try(c contender) error {
	ctx, cancel := context.WithTimeout(w.life, contenderWriteTimeout)
	defer cancel()
	withdrawal := state.Withdrawal{Key: c.key.Key, Call: c.id, Began: c.began, PutAt: c.putAt}
	return w.server.replica.Writes().Commit(ctx, withdrawal.Command()).Err
}
