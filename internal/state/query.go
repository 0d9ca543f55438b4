package state

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// maxReplyBytes bounds the memory of one reply, which is held twice while it
	// is encoded. Larger ranges are for paging or RangeStream.
	maxReplyBytes = 1 << 30
	// keyValueOverhead is roughly what a returned key costs beyond its bytes.
	keyValueOverhead = 256
	// stepsPerPoll is how many entries a scan reads between looks at its context.
	stepsPerPoll = 256
)

var (
	errReplyTooLarge = status.Error(codes.ResourceExhausted,
		"swapline: the reply would exceed 1 GiB; set a limit or use RangeStream")
)

// A query is one request's reading of one view or batch.
type query struct {
	keyspace
	effort
	job        *job // nil unless this is a step
	extended   bool // the transaction is an [ExtendedTxn]
	ctx        context.Context
	steps      int
	mostSteps  int // of a small list; zero for any other read
	replyBytes int
	lists      *listMemory    // nil if nothing is remembered between requests
	counts     *runningCounts // nil unless this is the reply to a transaction that writes
	claim      *memory.Claim  // nil if the reply is not for a client
	mostBytes  int            // of the reply, if that is less than any reply may have
}

// Query answers a read from r alone, after authorising it against r.
//
// It knows Range, read-only Txn, LeaseLeases, LeaseTimeToLive, Alarm GET, Hash,
// MemberList, HashKV, the reads of the Auth API, and the request made by [Login]. The TTL of
// a LeaseTimeToLive reply is the granted one, or -1 if the lease is unknown.
// A LeaseKeepAlive request is only authorised: [Renew] does the renewing.
func Query(ctx context.Context, r backend.Reader, c Credential, req proto.Message) (proto.Message, error) {
	return runQuery(ctx, r, c, req, nil)
}

func runQuery(ctx context.Context, r backend.Reader, c Credential, req proto.Message, lists *listMemory) (proto.Message, error) {
	if err := validateShape(req); err != nil {
		return nil, err
	}
	k := keyspaceOf(r)
	if login, ok := req.(*pb.InternalAuthenticateRequest); ok {
		return orNil(auth.Authenticate(r, c, login, k.header()))
	}
	if err := mayQuery(r, c, req); err != nil {
		return nil, err
	}
	if one, ok := req.(*pb.RangeRequest); ok && len(one.RangeEnd) == 0 {
		return orNil(k.rangeOne(one))
	}
	if err := leaveToEtcd(r, req); err != nil {
		return nil, err
	}
	q := query{keyspace: k, ctx: ctx, lists: lists, claim: memory.ClaimOf(ctx)}
	return orNil(q.answer(req))
}

// mayQuery returns why the caller may not make a query, if it may not.
func mayQuery(r backend.Reader, c Credential, req proto.Message) error {
	caller, err := auth.Identify(r, c)
	if err != nil {
		return err
	}
	return authorize(r, caller, req)
}

// orNil keeps a failed request's nil pointer out of a non-nil interface.
func orNil(reply proto.Message, err error) (proto.Message, error) {
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func (q *query) answer(req proto.Message) (proto.Message, error) {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return q.rangeKeys(req)
	case *pb.PutRequest:
		return nil, q.tryWrite(req)
	case *pb.TxnRequest:
		if !ReadOnly(req) {
			return nil, q.tryWrite(req)
		}
		return q.readOnlyTxn(req)
	case *quotaListRequest:
		return q.listQuotas()
	case *ruleListRequest:
		return q.listRules(req.Value)
	case *pb.LeaseTimeToLiveRequest:
		return q.timeToLive(req)
	case *pb.LeaseKeepAliveRequest:
		return &pb.LeaseKeepAliveResponse{Header: q.header(), ID: req.ID}, nil
	case *pb.LeaseLeasesRequest:
		return q.listLeases()
	case *pb.AlarmRequest:
		return q.listAlarms(req)
	case *pb.MemberListRequest:
		return q.listMembers()
	case *pb.HashKVRequest:
		return q.hashKV(req)
	case *pb.HashRequest:
		sum, err := Hash(q.ctx, q.r)
		return &pb.HashResponse{Header: q.header(), Hash: uint32(sum)}, err
	}
	return auth.Answer(q.r, req, q.header(), q.spend)
}

func (k keyspace) header() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: k.revision} }

// step counts one entry read, and fails once the request has been abandoned.
func (q *query) step() error {
	if q.steps++; q.steps == q.mostSteps {
		return ErrNotSmall
	}
	if q.steps%stepsPerPoll != 0 {
		return nil
	}
	return status.FromContextError(q.ctx.Err()).Err()
}

// spend charges the reply for one item of the given size.
func (q *query) spend(size int) error {
	q.replyBytes += size + keyValueOverhead
	if err := q.hold(q.replyBytes); err != nil {
		return err
	}
	return q.step()
}

// eachLive visits the keys of s that existed at a revision, in order.
func (q *query) eachLive(s schema.Span, revision int64, visit func(v *version) (more bool, err error)) error {
	return q.walk(s, revision, func(v *version) (bool, error) {
		if err := q.step(); err != nil || !v.live() {
			return true, err
		}
		return visit(v)
	})
}
