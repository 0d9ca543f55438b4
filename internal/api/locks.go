package api

// The Lock and Election services. Each contender has a key under the name, and the
// oldest key holds. Those are the keys of Go's concurrency package, so the two can be mixed.
// Every step but a withdrawal is an ordinary request with the caller's credential.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// defaultLockTTL is that of the lease which a contender gets if it names none, as in etcd.
	defaultLockTTL = 60
	// waiterBytes is charged for a waiting call's goroutine and watcher.
	waiterBytes = 16 << 10
	// requestCopies is how often a waiting call holds its request's bytes.
	requestCopies = 4
)

// These have etcd's codes and messages.
var (
	errSessionExpired = status.Error(codes.Unknown, "mutex: session is expired")
	errNotLeader      = status.Error(codes.Unknown, "election: not leader")
	errNoLeader       = status.Error(codes.Unknown, "election: no leader")
	errNoLeaderKey    = status.Error(codes.Unknown, `"leader" field must be provided`)
)

// errDisplaced leaves it to the client to queue again. The call must not: its client may have left unheard.
var errDisplaced = status.Error(codes.Aborted, "swapline: the call has lost its place in the queue; ask again")

type lockService struct {
	v3lockpb.UnimplementedLockServer
	v3electionpb.UnimplementedElectionServer
	kv     kvService
	leases leaseService
	*server
}

func (s *server) registerLocks(registrar *rpc.Server) {
	service := lockService{kv: kvService{server: s}, leases: leaseService{server: s}, server: s}
	registrar.RegisterService(waiting(v3lockpb.Lock_ServiceDesc, "Lock"), service)
	registrar.RegisterService(waiting(v3electionpb.Election_ServiceDesc, "Campaign"), service)
}

// waiting makes a unary method a stream, which is the same on the wire. Its callers
// can then wait for any time without taking the places of other unary calls.
func waiting(desc grpc.ServiceDesc, name string) *grpc.ServiceDesc {
	i := slices.IndexFunc(desc.Methods, func(m grpc.MethodDesc) bool { return m.MethodName == name })
	unary := desc.Methods[i].Handler
	desc.Methods = slices.Concat(desc.Methods[:i], desc.Methods[i+1:])
	desc.Streams = append(slices.Clip(desc.Streams), grpc.StreamDesc{StreamName: name, Handler: func(service any, stream grpc.ServerStream) error {
		reply, err := unary(service, stream.Context(), stream.RecvMsg, nil)
		if err != nil {
			return err
		}
		return stream.SendMsg(reply)
	}})
	return &desc
}

// hold runs a call that may last, and charges its connection meanwhile.
func (s lockService) hold(ctx context.Context, request proto.Message, handler func() error) error {
	claim := rpc.StreamOf(ctx).AccountIn(s.replica.Watches().Pool()).Claim()
	defer claim.Release()
	if !claim.TryGrow(waiterBytes+requestCopies*int64(proto.Size(request))) || claim.Oversize() {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return s.streams.serve(ctx, handler)
}

func (s lockService) Lock(ctx context.Context, request *v3lockpb.LockRequest) (reply *v3lockpb.LockResponse, err error) {
	err = s.hold(ctx, request, func() error {
		c, header, err := s.contend(ctx, request.Name, &pb.PutRequest{Lease: request.Lease, IgnoreValue: true}, errSessionExpired)
		reply = &v3lockpb.LockResponse{Header: header, Key: c.key.GetKey()}
		return err
	})
	return reply, err
}

func (s lockService) Unlock(ctx context.Context, request *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	deleted, err := s.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: request.Key})
	return &v3lockpb.UnlockResponse{Header: deleted.GetHeader()}, err
}

func (s lockService) Campaign(ctx context.Context, request *v3electionpb.CampaignRequest) (reply *v3electionpb.CampaignResponse, err error) {
	err = s.hold(ctx, request, func() error {
		c, header, err := s.contend(ctx, request.Name, &pb.PutRequest{Lease: request.Lease, Value: request.Value}, errNotLeader)
		reply = &v3electionpb.CampaignResponse{Header: header, Leader: c.key}
		return err
	})
	return reply, err
}

func (s lockService) Proclaim(ctx context.Context, request *v3electionpb.ProclaimRequest) (*v3electionpb.ProclaimResponse, error) {
	leader := request.Leader
	if leader == nil {
		return nil, errNoLeaderKey
	}
	put := &pb.PutRequest{Key: leader.Key, Value: request.Value, Lease: leader.Lease, IgnoreLease: leader.Lease == 0}
	done, err := s.kv.Txn(ctx, ifCreatedAt(leader.Key, leader.Rev, putOp(put)))
	if err == nil && !done.Succeeded {
		err = errNotLeader
	}
	return &v3electionpb.ProclaimResponse{Header: done.GetHeader()}, err
}

func (s lockService) Resign(ctx context.Context, request *v3electionpb.ResignRequest) (*v3electionpb.ResignResponse, error) {
	if request.Leader == nil {
		return nil, errNoLeaderKey
	}
	done, err := s.kv.Txn(ctx, ifCreatedAt(request.Leader.Key, request.Leader.Rev, deleteOp(request.Leader.Key)))
	return &v3electionpb.ResignResponse{Header: done.GetHeader()}, err
}

func (s lockService) Leader(ctx context.Context, request *v3electionpb.LeaderRequest) (*v3electionpb.LeaderResponse, error) {
	oldest, err := s.kv.Range(ctx, contenders(request.Name, pb.RangeRequest_ASCEND))
	if err != nil {
		return nil, err
	}
	if len(oldest.Kvs) == 0 {
		return nil, errNoLeader
	}
	return &v3electionpb.LeaderResponse{Header: oldest.Header, Kv: oldest.Kvs[0]}, nil
}

// Observe sends each leader, and each value that it proclaims.
func (s lockService) Observe(request *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	ctx, all := stream.Context(), contenders(request.Name, pb.RangeRequest_ASCEND)
	return s.hold(ctx, request, func() error {
		if err := s.guard.Read(ctx, s.credential(ctx), all); err != nil {
			return err
		}
		var sent int64 // the revision of the last value
		send := func(revision int64, kv *mvccpb.KeyValue) {
			if kv.ModRevision != sent {
				sent = kv.ModRevision
				_ = stream.Send(&v3electionpb.LeaderResponse{Header: s.header(revision), Kv: kv}) // a failure ends ctx
			}
		}
		for {
			oldest, err := patiently[*pb.RangeResponse](ctx, s.server, all)
			if err != nil {
				return err
			}
			watched := &pb.WatchCreateRequest{Key: all.Key, RangeEnd: all.RangeEnd, StartRevision: oldest.Header.Revision + 1}
			var leader []byte
			if len(oldest.Kvs) > 0 {
				leader = oldest.Kvs[0].Key
				watched.Key, watched.RangeEnd = leader, nil
				send(oldest.Header.Revision, oldest.Kvs[0])
			}
			err = s.follow(ctx, watched, func(event *mvccpb.Event) bool {
				if leader == nil {
					leader = event.Kv.Key // the first to come
				}
				if !bytes.Equal(event.Kv.Key, leader) {
					return true
				}
				if event.Type == mvccpb.Event_PUT {
					send(event.Kv.ModRevision, event.Kv)
				}
				return event.Type == mvccpb.Event_PUT
			})
			if err != nil {
				return err
			}
		}
	})
}

// contend puts the caller's key, and returns once it is the oldest. It fails with lost or errDisplaced if the key goes meanwhile.
// rewrite is the put, less its key, for a key that is there already.
func (s lockService) contend(ctx context.Context, name []byte, rewrite *pb.PutRequest, lost error) (contender, *pb.ResponseHeader, error) {
	lease, private := rewrite.Lease, rewrite.Lease == 0
	if private {
		granted, err := s.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultLockTTL})
		if err != nil {
			return contender{}, nil, err
		}
		lease = granted.ID
	}
	own := &v3electionpb.LeaderKey{Name: name, Key: fmt.Appendf(nil, "%s/%x", name, lease), Lease: lease}
	began, err := s.confirmCaller(ctx, own.Key)
	if err != nil {
		return contender{}, nil, err
	}
	rewrite.Key, rewrite.Lease = own.Key, lease
	c := contender{key: own, began: began, private: private}
	if s.listsCalls() {
		c.id = state.NewCallID()
	} else if !rewrite.IgnoreValue {
		c.campaigns = true
		defer s.withdrawals.failed.remember(own.Key)()
	}
	lasting, cancel := s.pastCaller(ctx)
	entered, err := s.kv.Txn(lasting, state.Contend(c.id, rewrite))
	if cancel(); err != nil {
		if c.id != 0 && (status.Code(err) == codes.Unavailable || status.Code(err) == codes.DataLoss || state.ReplyWasDropped(err)) {
			s.withdrawals.start(rpc.StreamOf(ctx), c)
		}
		return contender{}, nil, err
	}
	c.putAt = entered.Header.Revision
	written := &mvccpb.KeyValue{CreateRevision: c.putAt, Version: 1}
	if !entered.Succeeded {
		written = entered.Responses[1].GetResponseRange().Kvs[0]
		if c.id != 0 && !rpc.StreamOf(ctx).StillAwaited(contenderWriteTimeout) {
			c.began = 0 // a call that came before it may be its retry
		}
	}
	own.Rev, c.version = written.CreateRevision, written.Version
	header, err := s.awaitTurn(ctx, c, lost)
	if err = cmp.Or(err, status.FromContextError(ctx.Err()).Err()); err != nil {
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

// A contender is one call's place in a queue. Calls with one lease share their key.
type contender struct {
	key   *v3electionpb.LeaderKey
	began int64 // the revision when this call began, or zero if it takes the place of no earlier one
	putAt int64 // the one at which it wrote the key, if that is known
	// id is zero where the state lists no calls: in a migration, and below [state.WithdrawalsSince].
	id state.CallID
	// version is the key's at putAt.
	version int64
	// campaigns is set for a Campaign call with no id.
	campaigns bool
	// private is set if the lease was granted for this call, so that no other knows it.
	private bool
}

// look asks for the youngest key that is older than the contender's, if that is still there.
func (c *contender) look() *pb.TxnRequest {
	return ifCreatedAt(c.key.Key, c.key.Rev, rangeOp(c.older()))
}

func (c *contender) older() *pb.RangeRequest {
	older := contenders(c.key.Name, pb.RangeRequest_DESCEND)
	older.MaxCreateRevision, older.KeysOnly = c.key.Rev-1, true
	return older
}

// takenBack reports whether a key that has gone went as in a withdrawal: written again, and then deleted behind an older key.
// An earlier call with the same lease does that if its replica is slow.
func (s lockService) takenBack(ctx context.Context, c contender) bool {
	rewritten, older := false, c.older()
	err := s.follow(ctx, &pb.WatchCreateRequest{Key: c.key.Key, StartRevision: c.putAt + 1}, func(event *mvccpb.Event) bool {
		if event.Type == mvccpb.Event_DELETE {
			older.Revision = event.Kv.ModRevision
			return false
		}
		rewritten = true
		return true
	})
	if err != nil || !rewritten || older.Revision == 0 {
		return false
	}
	ahead, err := patiently[*pb.RangeResponse](ctx, s.server, older)
	return err == nil && len(ahead.Kvs) > 0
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
		case !waits && c.id != 0:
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
		if stop(); err == nil || !lags {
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
	for s.replica.Verdict().ForStream(health.Data) != health.Redirect {
		err := s.replica.Writes().Commit(ctx, state.AdvanceCall(c.key.Key, c.id, stage)).Err
		if err == nil || errors.Is(err, state.ErrWithdrawn) || errors.Is(err, rpctypes.ErrGRPCCorrupt) || !wait.Sleep(ctx, readyPoll) {
			return err
		}
		s.credential(ctx) // waiting is a use of the token
	}
	return refusal.ErrDisputed
}

// displaced reports whether a key went because the call seemed dead: this replica was away when its turn
// came, or another call with its lease arrived later and then failed.
func (s lockService) displaced(ctx context.Context, c contender) bool {
	if c.id == 0 {
		return s.takenBack(ctx, c)
	}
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

// patiently repeats a read through an election or an overload, which must not cost a waiter its place. A dispute ends the wait.
func patiently[R response](ctx context.Context, s *server, request proto.Message) (none R, _ error) {
	for s.replica.Verdict().ForStream(health.Data) != health.Redirect {
		if reply, err := queryKeys[R](ctx, s, request, read.Linearizable); !refused(err) || !wait.Sleep(ctx, readyPoll) {
			return reply, err
		}
	}
	return none, refusal.ErrDisputed
}

// contenders asks for the oldest or the youngest key under a name.
func contenders(name []byte, order pb.RangeRequest_SortOrder) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: slices.Concat(name, []byte{'/'}), RangeEnd: slices.Concat(name, []byte{'/' + 1}),
		SortTarget: pb.RangeRequest_CREATE, SortOrder: order, Limit: 1,
	}
}

func ifCreatedAt(key []byte, revision int64, then *pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{createdAt(key, revision)}, Success: []*pb.RequestOp{then}}
}

func createdAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
}

func deleteOp(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}

func putOp(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func rangeOp(r *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}
