package api

// The Lock and Election services. Each contender has a key under the name, and the
// oldest key holds. Those are the keys of Go's concurrency package, so the two can be mixed.
// Every step but a withdrawal is an ordinary request with the caller's credential.

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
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
		return refusal.TooMany(refusal.Memory)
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

// leaderRead returns the Range that a call of Leader makes.
func leaderRead(request proto.Message) proto.Message {
	return contenders(request.(*v3electionpb.LeaderRequest).Name, pb.RangeRequest_ASCEND)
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
		if err := s.countRead(ctx, all); err != nil {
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

// patiently repeats a read through an election or an overload, which must not cost a waiter its place.
// A dispute ends the wait.
func patiently[R response](ctx context.Context, s *server, request proto.Message) (R, error) {
	var reply R
	var err error
	retry(ctx, untilReady, func() bool {
		if s.disputed() {
			err = refusal.ErrDisputed
			return true
		}
		reply, err = queryKeys[R](ctx, s, request, read.Linearizable)
		return !refused(err)
	})
	return reply, err
}

// disputed reports whether the calls that wait at this replica must end, since its data is in dispute.
func (s *server) disputed() bool {
	return s.replica.Verdict().ForStream(health.Data) == health.Redirect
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
