package read

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Read answers any request that [state.Query] knows.
func (r *Reader) Read(ctx context.Context, c state.Credential, req proto.Message, consistency Consistency) (proto.Message, error) {
	return r.run(ctx, &query{reader: r, credential: c, request: req, isSmall: IsOneKey(req)}, consistency)
}

func (r *Reader) run(ctx context.Context, q *query, consistency Consistency) (proto.Message, error) {
	if arrived := time.Now(); consistency == Serializable && !r.file.lacks(q.request) && r.holdsHighWater() {
		if q.lookUp(ctx, arrived.Add(answerLimit)); q.answered && !Provisional(q.result.Err) {
			return q.result.Reply, q.result.Err
		}
		if q.answered = false; q.small() && time.Since(arrived) > localLimit {
			r.refuse(q, arrived, ErrBehind)
			return nil, q.result.Err
		}
	}
	r.finish(ctx, r.roundFor(q.request), q)
	return q.result.Reply, q.result.Err
}

// ReadAfter finishes a linearizable read whose round is over.
func (r *Reader) ReadAfter(ctx context.Context, round Round, c state.Credential, req proto.Message) (proto.Message, error) {
	q := &query{reader: r, credential: c, request: req, isSmall: IsOneKey(req)}
	round.outside = r.file.lacks(req)
	r.finish(ctx, round, q)
	return q.result.Reply, q.result.Err
}

// Inspect answers a request about this replica's own file, however old that is. It authorises nothing.
func (r *Reader) Inspect(ctx context.Context, req proto.Message) (proto.Message, error) {
	if !r.file.verdict().TrustsFile() {
		return nil, ErrBehind
	}
	// A follower acknowledges a write a moment before it has applied it. Its hash should not then lack that write.
	r.file.await(ctx, r.Index(), inspectLimit)
	result := r.query(ctx, state.Server, req)
	return result.Reply, result.Err
}

// A query is the job of one request, whose goroutine waits for it.
type query struct {
	reader     *Reader
	credential state.Credential
	request    proto.Message
	isSmall    bool
	// grown is set once a helper's reply has shown that it is not small after all.
	grown atomic.Bool
	// claiming guards the call's claim while the replies of several helpers arrive.
	claiming sync.Mutex

	answered bool
	result   state.Result
}

func (q *query) unanswered() int {
	if q.answered {
		return 0
	}
	return 1
}

func (q *query) small() bool { return q.isSmall && !q.grown.Load() }

// mayGrow reports whether it reads several keys, so that only the reply can tell if it is small.
func (q *query) mayGrow() bool {
	txn, ok := q.request.(*pb.TxnRequest)
	return ok && max(len(txn.Success), len(txn.Failure)) > 1
}

func (q *query) answer(result state.Result) { q.result, q.answered = result, true }

func (q *query) refuse(why error) { q.answer(state.Result{Err: why}) }

// lookUp leaves a small read unanswered rather than wait past the deadline for a slow disk, and refuses it rather than wait for memory.
func (q *query) lookUp(ctx context.Context, deadline time.Time) {
	r := q.reader
	if !q.small() {
		q.answer(r.query(ctx, q.credential, q.request))
		return
	}
	from := func(ctx context.Context, reader backend.Reader) state.Result {
		reply, err := r.querier.QueryBy(ctx, deadline, ErrLargeValue, reader, q.credential, q.request)
		return state.Result{Index: reader.Mark().Index, Reply: reply, Err: err}
	}
	fromFile := func(ctx context.Context) state.Result {
		view := r.file.pin()
		defer view.Release()
		return from(ctx, view)
	}
	view := r.file.pin()
	quick := view.InMemory()
	if !r.file.cold() { // then only a try can tell whether a large value would wait
		quick = view.Resident()
	}
	result := from(ctx, quick)
	switch view.Release(); {
	case result.Err == nil:
		q.answer(result)
	case errors.Is(result.Err, backend.ErrOnDisk) || r.file.cold():
		q.result, q.answered = r.coldReads.awaitQuery(ctx, deadline, fromFile)
	default:
		q.answer(fromFile(ctx))
	}
}

func (r *Reader) query(ctx context.Context, c state.Credential, req proto.Message) state.Result {
	view := r.file.pin()
	defer view.Release()
	reply, err := r.querier.Query(ctx, view, c, req)
	return state.Result{Index: view.Mark().Index, Reply: reply, Err: err}
}

func (q *query) ask(ctx context.Context, helper peer.Address, index uint64) (take func()) {
	command, err := state.Request(q.credential, q.request)
	if err != nil {
		return func() { q.refuse(err) }
	}
	body := append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(command)), index), command...)
	admit := func(size int) bool {
		if size >= peer.AnnouncedSize && q.mayGrow() {
			q.grown.Store(true)
		}
		q.claiming.Lock()
		defer q.claiming.Unlock()
		return q.small() || hasRoomFor(memory.ClaimOf(ctx), size)
	}
	reply, err := q.reader.network.CallWithin(ctx, helper, peer.CallRead, body, admit)
	if errors.Is(err, peer.ErrUnwanted) {
		return func() { q.refuse(refusal.TooMany(refusal.Memory)) }
	} else if err != nil {
		return nil
	}
	return func() {
		if result, ok := q.reader.accept(reply, index); ok {
			q.answer(result)
		}
	}
}

// hasRoomFor charges a client with so much of a helper's reply, which will be decoded and encoded again.
func hasRoomFor(claim *memory.Claim, replyBytes int) bool {
	size := 3 * int64(replyBytes)
	return claim == nil || size <= memory.Allowance || claim.TryGrow(size)
}

// accept decodes what a helper answered at or above index, and makes it part of the high-water mark.
func (r *Reader) accept(encoded []byte, index uint64) (result state.Result, ok bool) {
	if result.UnmarshalBinary(encoded) != nil {
		return result, false
	}
	r.highWater.showIndex(max(index, result.Index)) // a helper of an earlier version names no index
	return result, true
}

// IsOneKey reports whether a request is small enough to be held to the 500 ms limit.
func IsOneKey(req proto.Message) bool {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return len(req.RangeEnd) == 0
	case *pb.TxnRequest:
		wide := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil || !IsOneKey(op.GetRequestRange()) }
		return !slices.ContainsFunc(req.Compare, func(c *pb.Compare) bool { return len(c.RangeEnd) > 0 }) &&
			!slices.ContainsFunc(req.Success, wide) && !slices.ContainsFunc(req.Failure, wide)
	case *pb.LeaseTimeToLiveRequest:
		return !req.Keys
	case *pb.AlarmRequest, *pb.MemberListRequest, *pb.LeaseKeepAliveRequest:
		return true
	}
	return false
}
