package state

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A Recipe is enough to read a write's reply from any later view that still has its history.
// It holds no view, no value and no part of the command.
type Recipe struct {
	// Oldest is the earliest revision that the reply reads, and Bytes about the recipe's memory.
	Oldest, Bytes int64

	outcome
	index    uint64
	revision int64
}

// recipeOverhead is about the memory of a recipe, and of each operation in it, without keys.
const recipeOverhead = 200

// LeastRecipeBytes says, without making it, how large the result's recipe is at least.
func (r Result) LeastRecipeBytes() int64 {
	if r.unread == nil {
		return 0
	}
	return recipeOverhead * int64(r.unread.branch.size)
}

// Recipe returns the recipe of a result whose reply is unread, or else nil.
func (r Result) Recipe() *Recipe {
	if r.unread == nil {
		return nil
	}
	c := &Recipe{Oldest: r.unread.base, Bytes: recipeOverhead, outcome: r.unread.outcome, index: r.Index, revision: r.Revision}
	switch req := c.request.(type) {
	case *pb.PutRequest:
		c.request = c.copyPut(req)
	case *pb.DeleteRangeRequest:
		c.request = c.copyDeletion(req)
	default:
		c.request, c.branch = nil, c.copyBranch(c.branch)
	}
	return c
}

func (c *Recipe) copyPut(req *pb.PutRequest) *pb.PutRequest {
	c.Bytes += recipeOverhead + int64(len(req.Key))
	return &pb.PutRequest{Key: bytes.Clone(req.Key), PrevKv: req.PrevKv}
}

func (c *Recipe) copyDeletion(req *pb.DeleteRangeRequest) *pb.DeleteRangeRequest {
	c.Bytes += recipeOverhead + int64(len(req.Key)+len(req.RangeEnd))
	return &pb.DeleteRangeRequest{Key: bytes.Clone(req.Key), RangeEnd: bytes.Clone(req.RangeEnd), PrevKv: req.PrevKv}
}

func (c *Recipe) copyRange(req *pb.RangeRequest) *pb.RangeRequest {
	if c.Bytes += recipeOverhead + int64(proto.Size(req)); req.Revision > 0 {
		c.Oldest = min(c.Oldest, req.Revision)
	}
	return proto.CloneOf(req)
}

func (c *Recipe) copyBranch(b branch) branch {
	copied := branch{succeeded: b.succeeded, ops: make([]*pb.RequestOp, len(b.ops))}
	for i, op := range b.ops {
		to := new(pb.RequestOp)
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestPut:
			to.Request = &pb.RequestOp_RequestPut{RequestPut: c.copyPut(op.RequestPut)}
		case *pb.RequestOp_RequestDeleteRange:
			to.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: c.copyDeletion(op.RequestDeleteRange)}
		case *pb.RequestOp_RequestRange:
			to.Request = &pb.RequestOp_RequestRange{RequestRange: c.copyRange(op.RequestRange)}
		case *pb.RequestOp_RequestTxn:
			c.Bytes += recipeOverhead
			to.Request = &pb.RequestOp_RequestTxn{RequestTxn: new(pb.TxnRequest)}
			copied.nested = append(copied.nested, c.copyBranch(b.nested[len(copied.nested)]))
		}
		copied.ops[i] = to
	}
	return copied
}

// From returns the unfinished result again, unless the view lacks the write or its history.
func (c *Recipe) From(view *backend.View) (_ Result, ok bool) {
	if mark := view.Mark(); mark.Index < c.index || mark.Floor > c.Oldest {
		return Result{}, false
	}
	unread := &unreadReply{outcome: c.outcome}
	unread.pin(view)
	return Result{Index: c.index, Revision: c.revision, unread: unread}, true
}
