package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
)

// change makes next the version after old, in the command's revision.
func (u *update) change(old, next *version) {
	u.revision = u.base + 1
	next.at = locator{u.revision, u.changes}
	u.changes++
	store(u.batch, old, next, u.floor)
	if !u.effects.EventsOmitted {
		u.effects.Events = append(u.effects.Events, newEvent(next, old.at))
	}
}

func (k keyspace) checkPut(req *pb.PutRequest) error {
	if req.Lease != 0 {
		if _, err := requireLease(k.r, req.Lease); err != nil {
			return err
		}
	}
	if !req.IgnoreValue && !req.IgnoreLease {
		return nil
	}
	v, err := k.newest(req.Key)
	if err == nil && !v.live() {
		return rpctypes.ErrGRPCKeyNotFound
	}
	return err
}

// put performs a request that has passed checkPut.
func (u *update) put(req *pb.PutRequest) (*pb.PutResponse, error) {
	old, err := u.newest(req.Key)
	if err != nil {
		return nil, err
	}
	next := version{key: req.Key, value: req.Value, lease: req.Lease, number: old.number + 1, created: old.created}
	if !old.live() {
		next.created = u.base + 1
	}
	if req.IgnoreValue || req.IgnoreLease {
		if err := u.inherit(req, old, &next); err != nil {
			return nil, err
		}
	}
	u.change(&old, &next)
	if !u.wantReply {
		return nil, nil
	}
	reply := &pb.PutResponse{Header: u.header()}
	if req.PrevKv && old.live() {
		if err := u.load(&old); err != nil {
			return nil, err
		}
		if !u.dropsReply(u.spend(old.size())) {
			reply.PrevKv = old.keyValue()
		}
	}
	return reply, nil
}

// inherit gives next the value or lease that checkPut saw, even if the same
// transaction has deleted the key since.
func (u *update) inherit(req *pb.PutRequest, old version, next *version) error {
	if err := u.rewind(&old, u.base); err != nil {
		return err
	}
	if req.IgnoreLease {
		next.lease = old.lease
	}
	if req.IgnoreValue {
		if err := u.load(&old); err != nil {
			return err
		}
		next.value = old.value
		return u.exert(len(old.value) / copiedBytesPerVisit)
	}
	return nil
}

func (u *update) deleteRange(req *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := u.foreseeDeletion(req); err != nil {
		return nil, err
	}
	reply := &pb.DeleteRangeResponse{}
	if req.PrevKv {
		before, err := u.rangeForReply(&pb.RangeRequest{Key: req.Key, RangeEnd: req.RangeEnd})
		if err != nil {
			return nil, err
		}
		reply.PrevKvs = before.GetKvs()
	}
	deleted, err := u.deleteAll(req.Key, func(from []byte, visit func(*version) (bool, error)) error {
		return u.eachCurrent(from, req.RangeEnd, visit)
	})
	reply.Header, reply.Deleted = u.header(), deleted
	return reply, err
}

func (u *update) txnOp(op *pb.RequestOp) (*pb.ResponseOp, error) {
	if err := u.spillIfFull(); err != nil {
		return nil, err
	}
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestPut:
		reply, err := u.put(op.RequestPut)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: reply}}, err
	case *pb.RequestOp_RequestDeleteRange:
		reply, err := u.deleteRange(op.RequestDeleteRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: reply}}, err
	}
	reply, err := u.rangeForReply(op.GetRequestRange())
	return rangeResponseOp(reply), err
}

// compact only raises the floor. Each file's sweep does the removal.
func (u *update) compact(req *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	switch last, err := u.lastCompaction(); {
	case err != nil:
		return nil, err
	case req.Revision <= last:
		return nil, rpctypes.ErrGRPCCompacted
	case req.Revision > u.revision:
		return nil, rpctypes.ErrGRPCFutureRev
	case req.Revision == 0:
		u.batch.Put(schema.MetaBucket, schema.CompactedKey, []byte{})
	}
	u.floor = req.Revision
	return &pb.CompactionResponse{Header: u.header()}, nil
}
