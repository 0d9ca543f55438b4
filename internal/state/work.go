package state

// The leader lets a long command into the log only by itself (see serve/write).
// It cannot know which are long before it applies them, so it guesses. A guess
// binds no other replica, and a wrong one only costs time.

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/backend"
)

// wide reports whether a request names a range of keys, or a lease's.
func wide(req proto.Message) bool {
	switch req := req.(type) {
	case *pb.LeaseRevokeRequest:
		return true
	case *pb.TxnRequest:
		return slices.ContainsFunc(req.GetCompare(), func(c *pb.Compare) bool { return len(c.GetRangeEnd()) > 0 }) ||
			!everyOp(req, func(op *pb.RequestOp) bool { return !wide(requestOf(op)) })
	case interface{ GetRangeEnd() []byte }:
		return len(req.GetRangeEnd()) > 0
	}
	return false
}

// Wide reports whether the command may visit more keys than it names.
func (c Command) Wide() bool {
	return len(c) >= commandPrefix && (c[2]&flagWide != 0 || c.Expands() || kind(c[1]) == kindExpire)
}

// Work guesses the work of applying the command to r. It stops counting once that
// is over [LongWork]. A command that would be refused takes none.
func (c Command) Work(r backend.Reader) int64 {
	e, err := c.open()
	if err != nil {
		return 0
	}
	// Errors are dropped: it is long, or the file is unreadable and stops the replica anyway.
	q := query{keyspace: keyspaceOf(r), ctx: context.Background(), effort: effort{limited: true}}
	if e.kind == kindExpire {
		pairs, _ := decodeInts(e.body)
		for pair := range slices.Chunk(pairs, 2) {
			_ = q.rehearse(&pb.LeaseRevokeRequest{ID: pair[0]})
		}
	} else if req, err := e.request(); err == nil && validateShape(req) == nil && mayQuery(r, e.credential, req) == nil {
		_ = q.rehearse(req)
	}
	return q.work
}

// rehearse counts the work of a request, and changes nothing.
func (q *query) rehearse(req proto.Message) error {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return q.exertForRange(req)
	case *pb.DeleteRangeRequest:
		if req.PrevKv {
			if err := q.exertForRange(&pb.RangeRequest{Key: req.Key, RangeEnd: req.RangeEnd}); err != nil {
				return err
			}
		}
		return q.eachCurrent(req.Key, req.RangeEnd, func(v *version) (bool, error) { return true, q.exertForDeletion(v.key) })
	case *pb.LeaseRevokeRequest:
		return attachedKeys(q.r, req.ID, nil, func(key []byte) (bool, error) { return true, q.exertForDeletion(key) })
	case *pb.TxnRequest:
		return q.rehearseTxn(req)
	}
	return nil
}

// alwaysHolds is no result of etcd's, and so one that every key satisfies.
const alwaysHolds pb.Compare_CompareResult = -1

// rehearseTxn counts every comparison to its end, and the harder branch, since writes ahead of it may change its course.
func (q *query) rehearseTxn(t *pb.TxnRequest) error {
	for _, c := range t.Compare {
		if _, err := q.holds(&pb.Compare{Key: c.GetKey(), RangeEnd: c.GetRangeEnd(), Target: c.GetTarget(), Result: alwaysHolds}); err != nil {
			return err
		}
	}
	compared, most := q.work, q.work
	for _, ops := range [...][]*pb.RequestOp{t.Success, t.Failure} {
		q.work = compared
		for _, op := range ops {
			if err := q.rehearse(requestOf(op)); err != nil {
				return err
			}
		}
		most = max(most, q.work)
	}
	q.work = most
	return nil
}
