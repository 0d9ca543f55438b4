package api

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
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

// start waits for the outcome, but no longer than for one write.
func (w *withdrawals) start(call *rpc.Stream, c contender) {
	credential, account := w.server.credentialOf(call), call.AccountIn(w.server.replica.Watches().Pool())
	charge, done := int64(waiterBytes+requestCopies*len(c.key.Key)), make(chan struct{})
	w.mu.Lock()
	if w.closed {
		w.mu.Unlock()
		return
	}
	account.Add(charge)
	w.pending.Go(func() {
		defer close(done)
		defer account.Add(-charge)
		w.repeat(credential, &c)
	})
	w.mu.Unlock()
	select {
	case <-done:
	case <-time.After(contenderWriteTimeout):
	}
}

// close gives those that are left until ctx ends.
func (w *withdrawals) close(ctx context.Context) {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	defer context.AfterFunc(ctx, w.end)()
	w.pending.Wait()
}

func (w *withdrawals) repeat(credential state.Credential, c *contender) {
	for pause := readyPoll; ; pause = min(2*pause, withdrawalPause) {
		err := w.try(credential, c)
		if state.Denies(err) { // the caller has lost its rights since it wrote the key
			credential = state.Server
		}
		if err == nil || !wait.Sleep(w.life, pause) {
			return
		}
	}
}

// try deletes the key, unless another call with that lease may have been told that it holds. A later call of
// this service has written the key again. An earlier one has not, nor has Go's Mutex, but neither holds while an older key is left.
// It goes past the guard, whose refusal would keep everyone else waiting.
func (w *withdrawals) try(credential state.Credential, c *contender) error {
	ctx, cancel := context.WithTimeout(w.life, contenderWriteTimeout)
	defer cancel()
	unchanged := &pb.Compare{Key: c.key.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.putAt}}
	look := c.look()
	look.Compare = append(look.Compare, unchanged)
	for {
		if c.private || c.ahead != nil {
			leave := ifCreatedAt(c.key.Key, c.key.Rev, deleteOp(c.key.Key))
			if leave.Compare = append(leave.Compare, unchanged); !c.private {
				leave.Compare = append(leave.Compare, createdAt(c.ahead.Key, c.ahead.CreateRevision))
			}
			left, err := w.server.replica.Requests().Commit(ctx, credential, leave)
			if err != nil || c.private || left.(*pb.TxnResponse).Succeeded {
				return err
			}
		}
		reply, err := w.server.reads.Read(ctx, credential, look, read.Linearizable)
		if err != nil {
			return err
		}
		seen := reply.(*pb.TxnResponse)
		if !seen.Succeeded || len(seen.Responses[0].GetResponseRange().Kvs) == 0 {
			return nil
		}
		c.ahead = seen.Responses[0].GetResponseRange().Kvs[0]
	}
}
