package api

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// withdrawals takes back the keys of the Lock and Campaign calls that have failed. It repeats each until the outcome is definite.
type withdrawals struct {
	server *server
	life   context.Context
	end    context.CancelFunc
	failed failedCampaigns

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
	credential, account := w.server.credentialOf(call), call.AccountIn(w.server.replica.Watches().Pool())
	charge, done := int64(waiterBytes+requestCopies*len(c.key.Key)), make(chan struct{})
	w.mu.Lock()
	defer w.mu.Unlock()
	safe := true
	if c.campaigns {
		c.putAt, safe = w.failed.add(c)
	}
	if w.closed || !safe {
		close(done)
		return done
	}
	account.Add(charge)
	forget := w.failed.remember(c.key.Key) // a retry's put may come first
	w.pending.Go(func() {
		defer forget()
		defer close(done)
		defer account.Add(-charge)
		w.repeat(credential, c)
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

func (w *withdrawals) repeat(credential state.Credential, c contender) {
	for pause := readyPoll; ; pause = min(2*pause, withdrawalPause) {
		err := w.try(credential, c)
		if state.Denies(err) { // the caller has lost its rights since it wrote the key
			credential = state.Server
		}
		if err == nil || errors.Is(err, state.ErrWithdrawn) || !wait.Sleep(w.life, pause) {
			return
		}
	}
}

// try goes past the guard, whose refusal would keep everyone else waiting.
func (w *withdrawals) try(credential state.Credential, c contender) error {
	ctx, cancel := context.WithTimeout(w.life, contenderWriteTimeout)
	defer cancel()
	if c.id != 0 {
		return w.server.replica.Writes().Commit(ctx, state.Withdrawal{Key: c.key.Key, Call: c.id, Began: c.began, PutAt: c.putAt}.Command()).Err
	}
	_, err := w.server.replica.Requests().Commit(ctx, credential, unlistedWithdrawal(c))
	return err
}

// unlistedWithdrawal is for etcd and for earlier cluster versions. A later call of these services has written
// the key again. An earlier one has not, nor has a client library, but neither holds while an older key is left.
func unlistedWithdrawal(c contender) *pb.TxnRequest {
	deletion := deleteOp(c.key.Key)
	if !c.private {
		all := contenders(c.key.Name, pb.RangeRequest_NONE)
		noneOlder := createdAt(all.Key, c.key.Rev-1)
		noneOlder.RangeEnd, noneOlder.Result = all.RangeEnd, pb.Compare_GREATER
		ifBehind := &pb.TxnRequest{Compare: []*pb.Compare{noneOlder}, Failure: []*pb.RequestOp{deletion}}
		deletion = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: ifBehind}}
	}
	unchanged := &pb.Compare{Key: c.key.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.putAt}}
	return &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: []*pb.RequestOp{deletion}}
}
