package state

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// MendOverrun returns the true reply to a transaction, which a leader of the fourth release may have answered.
// That lets a count of over 255 puts run into the flags of a [Plain]. It reports false if either branch could have given the reply.
func MendOverrun(txn *pb.TxnRequest, r *Result) (_ proto.Message, ok bool) {
	reply := r.Message()
	if max(len(txn.Success), len(txn.Failure)) <= int(plainPuts) {
		return reply, true
	}
	var fitting []proto.Message
	for flags, ops := range map[Plain][]*pb.RequestOp{plainTxn | plainSucceeded: txn.Success, plainTxn: txn.Failure} {
		packed := Result{Revision: r.Revision, Plain: flags | Plain(len(ops))}
		needsMore := slices.ContainsFunc(ops, func(op *pb.RequestOp) bool { return op.GetRequestPut() == nil || op.GetRequestPut().PrevKv })
		if needsMore || !proto.Equal(packed.Message(), reply) {
			continue
		}
		whole := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: r.Revision}, Succeeded: flags&plainSucceeded != 0}
		for range ops {
			whole.Responses = append(whole.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: new(putReply).at(r.Revision)}})
		}
		fitting = append(fitting, whole)
	}
	if len(fitting) == 0 {
		return reply, true
	}
	return fitting[0], len(fitting) == 1
}
