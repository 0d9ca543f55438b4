package torture

import (
	"context"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/history"
)

// request is a Txn with what the history leaves out of it.
type request struct {
	history.Txn
	values   map[string][]byte // by digest
	streamed bool              // a read that goes through RangeStream
	nesting  int               // if set, each so many operations go in a transaction of their own
}

// do sends a request by the simplest call that can carry it, and records it.
func (w *Workload) do(r *replica, req *request) *history.Record {
	timeout := writeTimeout
	if req.OnlyCompares() || (len(req.If) == 0 && req.Then[0].Verb == history.Get) {
		timeout = readTimeout
	}
	if r.index >= history.FirstRoamer {
		timeout = history.RoamerPatience
	}
	req.Anonymous = req.Anonymous && !r.credentialed
	var kv pb.KVClient = r
	if req.Anonymous {
		kv = pb.NewKVClient(r.bare)
	}
	return w.record(r, &history.Record{Txn: &req.Txn}, timeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		if len(req.If) == 0 && len(req.Then) == 1 {
			return req.sendAlone(ctx, kv)
		}
		return req.sendTxn(ctx, kv)
	})
}

func (req *request) sendAlone(ctx context.Context, kv pb.KVClient) (header *pb.ResponseHeader, err error) {
	var result history.Result
	switch op := req.encode(req.Then[0]); {
	case op.GetRequestPut() != nil:
		var reply *pb.PutResponse
		reply, err = kv.Put(ctx, op.GetRequestPut())
		header, result = reply.GetHeader(), putResult(reply)
	case op.GetRequestDeleteRange() != nil:
		var reply *pb.DeleteRangeResponse
		reply, err = kv.DeleteRange(ctx, op.GetRequestDeleteRange())
		header, result = reply.GetHeader(), deleteResult(reply)
	default:
		var reply *pb.RangeResponse
		reply, err = req.sendRange(ctx, kv, op.GetRequestRange())
		header, result = reply.GetHeader(), rangeResult(reply)
	}
	if err == nil {
		req.Results = []history.Result{result}
	}
	return header, err
}

func (req *request) sendRange(ctx context.Context, kv pb.KVClient, read *pb.RangeRequest) (*pb.RangeResponse, error) {
	if !req.streamed {
		return kv.Range(ctx, read)
	}
	stream, err := kv.RangeStream(ctx, read)
	if err != nil {
		return nil, err
	}
	whole := new(pb.RangeResponse)
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return nil, err
		}
		proto.Merge(whole, chunk.GetRangeResponse())
	}
}

func (req *request) sendTxn(ctx context.Context, kv pb.KVClient) (*pb.ResponseHeader, error) {
	txn := &pb.TxnRequest{Success: req.encodeBranch(req.Then), Failure: req.encodeBranch(req.Else)}
	for _, c := range req.If {
		txn.Compare = append(txn.Compare, &pb.Compare{
			Key: []byte(c.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.Mod},
		})
	}
	reply, err := kv.Txn(ctx, txn)
	if err != nil {
		return nil, err
	}
	req.Failed, req.Results = !reply.Succeeded, txnResults(reply)
	return reply.Header, nil
}

func (req *request) encodeBranch(ops []history.Op) (branch []*pb.RequestOp) {
	for _, op := range ops {
		branch = append(branch, req.encode(op))
	}
	if req.nesting == 0 {
		return branch
	}
	var nested []*pb.RequestOp
	for some := range slices.Chunk(branch, req.nesting) {
		nested = append(nested, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: some}}})
	}
	return nested
}

func txnResults(reply *pb.TxnResponse) (results []history.Result) {
	for _, op := range reply.Responses {
		if nested := op.GetResponseTxn(); nested != nil {
			results = append(results, txnResults(nested)...)
		} else {
			results = append(results, opResult(op))
		}
	}
	return results
}

func (req *request) encode(op history.Op) *pb.RequestOp {
	key, end := []byte(op.Key), []byte(op.End)
	switch op.Verb {
	case history.Put:
		put := &pb.PutRequest{Key: key, Value: req.values[op.Value], Lease: op.Lease, PrevKv: !op.Bare}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	case history.Delete:
		remove := &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: !op.Bare}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: remove}}
	default:
		read := &pb.RangeRequest{Key: key, RangeEnd: end, Revision: op.Revision, Limit: op.Limit, CountOnly: op.Bare, Serializable: req.Serializable}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}}
	}
}

func opResult(op *pb.ResponseOp) history.Result {
	switch {
	case op.GetResponsePut() != nil:
		return putResult(op.GetResponsePut())
	case op.GetResponseDeleteRange() != nil:
		return deleteResult(op.GetResponseDeleteRange())
	}
	return rangeResult(op.GetResponseRange())
}

func putResult(reply *pb.PutResponse) history.Result {
	if reply.GetPrevKv() == nil {
		return history.Result{}
	}
	return history.Result{KVs: pairs(reply.PrevKv)}
}

func deleteResult(reply *pb.DeleteRangeResponse) history.Result {
	return history.Result{KVs: pairs(reply.GetPrevKvs()...), Count: reply.GetDeleted()}
}

func rangeResult(reply *pb.RangeResponse) history.Result {
	return history.Result{KVs: pairs(reply.GetKvs()...), Count: reply.GetCount()}
}

func pairs(kvs ...*mvccpb.KeyValue) []history.KV {
	converted := make([]history.KV, len(kvs))
	for i, kv := range kvs {
		converted[i] = pair(kv)
	}
	return converted
}

func pair(kv *mvccpb.KeyValue) history.KV {
	return history.KV{
		Key: string(kv.GetKey()), Value: history.Digest(kv.GetValue()),
		Create: kv.GetCreateRevision(), Mod: kv.GetModRevision(), Version: kv.GetVersion(), Lease: kv.GetLease(),
	}
}
