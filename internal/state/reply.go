package state

// The applier reads nothing for the reply to a write. Locators order the states between a
// transaction's operations, so all that they return can be read later, from one view.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// An outcome is what a put, a deletion or a transaction did: enough to make its reply.
type outcome struct {
	request     proto.Message
	branch      branch  // of a transaction
	deleted     []int64 // by each deletion, in order
	base, floor int64   // the store's revision and floor before it
}

// A replier goes through an outcome's operations, with its keyspace as each of them found it.
type replier struct {
	*query
	outcome
}

// reply makes the reply. q's reader must have the write, and no later compaction.
func (o outcome) reply(q *query) (proto.Message, error) {
	q.revision, q.floor = o.base, o.floor
	r := replier{q, o}
	switch req := o.request.(type) {
	case *pb.PutRequest:
		return orNil(r.put(req))
	case *pb.DeleteRangeRequest:
		return orNil(r.deleteRange(req))
	}
	q.counts = countsOf(o.branch)
	return orNil(q.runBranch(o.branch, r.op))
}

// pass moves over so many changes.
func (r *replier) pass(changes int64) {
	if changes > 0 {
		r.revision, r.places = r.base+1, r.places+uint32(changes)
	}
}

func (r *replier) op(op *pb.RequestOp) (*pb.ResponseOp, error) {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestPut:
		reply, err := r.put(op.RequestPut)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: reply}}, err
	case *pb.RequestOp_RequestDeleteRange:
		reply, err := r.deleteRange(op.RequestDeleteRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: reply}}, err
	}
	reply, err := r.rangeKeys(op.GetRequestRange())
	return rangeResponseOp(reply), err
}

func (r *replier) put(req *pb.PutRequest) (*pb.PutResponse, error) {
	reply := &pb.PutResponse{}
	if req.PrevKv {
		before, err := r.rangeKeys(&pb.RangeRequest{Key: req.Key})
		if err != nil {
			return nil, err
		}
		if len(before.Kvs) > 0 {
			reply.PrevKv = before.Kvs[0]
		}
	}
	r.pass(1)
	reply.Header = r.header()
	return reply, nil
}

func (r *replier) deleteRange(req *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	reply := &pb.DeleteRangeResponse{Deleted: r.deleted[0]}
	if r.deleted = r.deleted[1:]; req.PrevKv && reply.Deleted > 0 {
		before, err := r.rangeKeys(&pb.RangeRequest{Key: req.Key, RangeEnd: req.RangeEnd})
		if err != nil {
			return nil, err
		}
		reply.PrevKvs = before.Kvs
	}
	r.pass(reply.Deleted)
	reply.Header = r.header()
	return reply, nil
}
