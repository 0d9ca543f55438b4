package api

// This file takes one Lock or Campaign call through its queue: it puts the call's key, waits for the older
// keys to go, and has the key withdrawn if the call fails.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
)

// errContendBeforeCut is needed because etcd keeps no list of the calls that rely on a key. To delete the key of a
// failed call could then give two holders, and to leave it would hold the lock for nobody.
var errContendBeforeCut = status.Error(codes.FailedPrecondition,
	"swapline: Lock and Campaign are not served while etcd takes this store's writes: "+
		"send them to etcd, or run `swapline migrate cut` first")

// contend puts the caller's key, and returns once it is the oldest. It fails with lost or errDisplaced if the key
// goes meanwhile. rewrite is the put, less its key, for a key that is there already.
func (s lockService) contend(
	ctx context.Context, name []byte, rewrite *pb.PutRequest, lost error,
) (contender, *pb.ResponseHeader, error) {
	c, err := s.enter(ctx, name, rewrite)
	if err != nil {
		return contender{}, nil, err
	}
	header, err := s.awaitTurn(ctx, c, lost)
	err = cmp.Or(err, status.FromContextError(ctx.Err()).Err())
	if err != nil {
		select {
		case <-s.withdrawals.start(rpc.StreamOf(ctx), c):
		case <-time.After(contenderWriteTimeout):
		}
	}
	if errors.Is(err, lost) && s.displaced(ctx, c) {
		err = errDisplaced
	}
	return c, header, err
}

// enter puts the caller's key, on a new lease if the caller names none.
func (s lockService) enter(ctx context.Context, name []byte, rewrite *pb.PutRequest) (contender, error) {
	if err := s.requireCut(ctx, name); err != nil {
		return contender{}, err
	}
	if rewrite.Lease != 0 {
		return s.putKey(ctx, name, rewrite)
	}
	granted, err := s.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultLockTTL})
	if err != nil {
		return contender{}, err
	}
	rewrite.Lease = granted.ID
	c, err := s.putKey(ctx, name, rewrite)
	// The rights go by the key, which has the lease in its name. Nobody learns of that lease, and it counts against a cap.
	if err != nil && status.Code(err) != codes.Unavailable {
		lasting, cancel := s.pastCaller(ctx)
		defer cancel()
		_, _ = s.leases.LeaseRevoke(lasting, &pb.LeaseRevokeRequest{ID: granted.ID}) // or it runs out
	}
	return c, err
}

func (s lockService) putKey(ctx context.Context, name []byte, rewrite *pb.PutRequest) (contender, error) {
	rewrite.Key = fmt.Appendf(nil, "%s/%x", name, rewrite.Lease)
	began, err := s.confirmCaller(ctx, rewrite.Key)
	if err != nil {
		return contender{}, err
	}
	key := &v3electionpb.LeaderKey{Name: name, Key: rewrite.Key, Lease: rewrite.Lease}
	c := contender{key: key, began: began, id: state.NewCallID()}

	lasting, cancel := s.pastCaller(ctx)
	put := state.Contend(c.id, rewrite)
	entered, err := writeWith[*pb.TxnResponse](lasting, s.server, put, s.replica.Requests().CommitUndiverted)
	cancel()
	if err != nil {
		code := status.Code(err)
		if code == codes.Unavailable || code == codes.DataLoss || state.ReplyWasDropped(err) { // it may be applied
			s.withdrawals.start(rpc.StreamOf(ctx), c)
		}
		return contender{}, err
	}
	c.putAt, key.Rev = entered.Header.Revision, entered.Header.Revision
	if !entered.Succeeded {
		key.Rev = entered.Responses[1].GetResponseRange().Kvs[0].CreateRevision
		if !rpc.StreamOf(ctx).StillAwaited(contenderWriteTimeout) {
			c.began = 0 // a call that came before it may be its retry
		}
	}
	return c, nil
}

// requireCut refuses a call during a migration. It reads first, since this replica may not have heard of the cut yet.
func (s lockService) requireCut(ctx context.Context, name []byte) error {
	if !s.replica.Migration().Active() {
		return nil
	}
	if _, err := s.confirmCaller(ctx, contenders(name, pb.RangeRequest_NONE).Key); err != nil {
		return err
	}
	if s.stillMigrating(ctx) {
		return errContendBeforeCut
	}
	return nil
}

// stillMigrating is for a refusal that clients take as final. A peer may have answered this replica's
// last read, so during a migration it first waits for its own state to get as far.
func (s *server) stillMigrating(ctx context.Context) bool {
	if s.replica.Migration().Active() {
		s.reads.Reaches(ctx, s.reads.Index(), contenderWriteTimeout)
	}
	return s.replica.Migration().Active()
}

// A contender is one call's place in a queue. Calls with one lease share their key.
type contender struct {
	key   *v3electionpb.LeaderKey
	began int64 // the revision when this call began, or zero if it takes the place of no earlier one
	putAt int64 // the one at which it wrote the key, if that is known
	id    state.CallID
}

// look asks for the youngest key that is older than the contender's, if that is still there.
func (c *contender) look() *pb.TxnRequest {
	older := contenders(c.key.Name, pb.RangeRequest_DESCEND)
	older.MaxCreateRevision, older.KeysOnly = c.key.Rev-1, true
	return ifCreatedAt(c.key.Key, c.key.Rev, rangeOp(older))
}

// awaitTurn waits for each older key to go, the youngest first, so that a release wakes one waiter.
func (s lockService) awaitTurn(ctx context.Context, c contender, lost error) (*pb.ResponseHeader, error) {
	look, waits := c.look(), false
	for {
		seen, err := patiently[*pb.TxnResponse](ctx, s.server, look)
		if err != nil {
			return nil, err
		}
		if !seen.Succeeded {
			return nil, lost
		}
		ahead := seen.Responses[0].GetResponseRange().Kvs
		switch {
		case len(ahead) == 0 && !waits:
			return seen.Header, nil
		case len(ahead) == 0:
			if err := s.advance(ctx, c, state.CallWins); err != nil && !errors.Is(err, state.ErrWithdrawn) {
				return nil, err
			}
			waits = false
			continue // the key may have gone meanwhile
		case !waits:
			if err := s.advance(ctx, c, state.CallWaits); err != nil && !errors.Is(err, state.ErrWithdrawn) {
				return nil, err
			}
			waits = true
		}
		if err := s.awaitDeletion(ctx, ahead[0], seen.Header.Revision); err != nil {
			return nil, err
		}
	}
}

// awaitDeletion returns once a key that was there at a revision may have gone.
// Events can be far behind at a replica that lags, and a turn would lapse meanwhile. So the key is also read there.
func (s lockService) awaitDeletion(ctx context.Context, kv *mvccpb.KeyValue, revision int64) error {
	for {
		current, stop := s.whileCurrent(ctx)
		watched := &pb.WatchCreateRequest{Key: kv.Key, StartRevision: revision + 1}
		err := s.follow(current, watched, func(event *mvccpb.Event) bool { return event.Type != mvccpb.Event_DELETE })
		lags := current.Err() != nil && ctx.Err() == nil
		stop()
		if err == nil || !lags {
			return err
		}
		seen, err := patiently[*pb.RangeResponse](ctx, s.server, &pb.RangeRequest{Key: kv.Key, KeysOnly: true})
		if err != nil || len(seen.Kvs) == 0 || seen.Kvs[0].CreateRevision != kv.CreateRevision {
			return err
		}
		revision = seen.Header.Revision
	}
}

// whileCurrent returns a context that ends once a read round finds this replica's file behind.
func (s lockService) whileCurrent(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var look func()
	look = func() {
		if ctx.Err() != nil {
			return
		}
		if round := s.reads.AwaitRound(batch.Relaxed); round.Err == nil && !round.Here {
			time.AfterFunc(rand.N(lagPoll), cancel) // or all waiters would read through a peer at once
		} else {
			time.AfterFunc(untilLagPoll(), look)
		}
	}
	time.AfterFunc(untilLagPoll(), look)
	return ctx, cancel
}

// untilLagPoll has all waiters look at once, so that they share a round.
func untilLagPoll() time.Duration {
	now := time.Now()
	return lagPoll - now.Sub(now.Truncate(lagPoll))
}

// advance tells the state how far a call has got. Like patiently, it outlasts an election or an overload.
func (s lockService) advance(ctx context.Context, c contender, stage state.CallStage) error {
	var err error
	retry(ctx, untilReady, func() bool {
		if err != nil {
			s.credential(ctx) // waiting is a use of the token
		}
		if s.disputed() {
			err = refusal.ErrDisputed
			return true
		}
		err = s.replica.Writes().Commit(ctx, state.AdvanceCall(c.key.Key, c.id, stage)).Err
		return err == nil || errors.Is(err, state.ErrWithdrawn) || errors.Is(err, rpctypes.ErrGRPCCorrupt)
	})
	return err
}

// displaced reports whether a key went because the call seemed dead: this replica was away when its turn
// came, or another call with its lease arrived later and then failed.
func (s lockService) displaced(ctx context.Context, c contender) bool {
	return errors.Is(s.advance(ctx, c, state.CallWaits), state.ErrWithdrawn)
}

// confirmCaller returns the revision, if the caller is still there after a read round. A put cannot be called back,
// and one that waited out a cut or a pause would take the lock long after its caller had gone elsewhere.
func (s lockService) confirmCaller(ctx context.Context, key []byte) (int64, error) {
	limited, cancel := context.WithTimeout(ctx, contenderWriteTimeout)
	defer cancel()
	seen, err := patiently[*pb.RangeResponse](limited, s.server, &pb.RangeRequest{Key: key, CountOnly: true})
	switch {
	case ctx.Err() != nil:
		return 0, status.FromContextError(ctx.Err()).Err()
	case err != nil && limited.Err() != nil:
		return 0, rpctypes.ErrGRPCTimeout
	}
	return seen.GetHeader().GetRevision(), err
}

// pastCaller returns a context in which a write finishes even if the caller has left. Its time counts anew after a job.
func (s lockService) pastCaller(ctx context.Context) (_ context.Context, stop func()) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	grace, stop := s.replica.Writes().Grace(contenderWriteTimeout, time.Now().Add(contenderJobsLimit))
	context.AfterFunc(grace, cancel)
	return lasting, stop
}
