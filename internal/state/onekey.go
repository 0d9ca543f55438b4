package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A KeyReply is the memory for the answer to a range over a single key, the
// most frequent request. One that is used again allocates nothing.
type KeyReply struct {
	reply  pb.RangeResponse
	header pb.ResponseHeader
	kv     mvccpb.KeyValue
	kvs    [1]*mvccpb.KeyValue
	room   []byte
	window window
	// The rest is for a list.
	found []sizedVersion
	keys  []byte
}

// keyReplyRoom holds all but the rare large value.
const keyReplyRoom = 32 << 10

// Query is [Query] for a range without an end. The answer is valid until the next call.
func (a *KeyReply) Query(r backend.Reader, c Credential, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := validateShape(req); err != nil {
		return nil, err
	}
	if err := mayQuery(r, c, req); err != nil {
		return nil, err
	}
	a.reset()
	k := keyspaceOf(r)
	k.window = &a.window
	return a.fill(k, req)
}

func (a *KeyReply) reset() {
	*a = KeyReply{room: a.room, window: window{value: a.window.value}, found: a.found[:0], keys: a.keys[:0]}
	if a.room == nil {
		a.room = make([]byte, keyReplyRoom)
	}
	a.window.Window = backend.NewWindow(a.room)
}

func (k keyspace) rangeOne(req *pb.RangeRequest) (*pb.RangeResponse, error) {
	return new(KeyReply).fill(k, req)
}

func (a *KeyReply) fill(k keyspace, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	revision, err := k.resolve(req.Revision)
	if err != nil {
		return nil, err
	}
	v, err := k.get(req.Key, revision)
	if err != nil {
		return nil, err
	}
	reply := &a.reply
	reply.Header, a.header.Revision = &a.header, k.revision
	if !v.live() {
		return reply, nil
	}
	reply.Count = 1
	if req.CountOnly || !passesFilters(req, &v) {
		return reply, nil
	}
	if err := k.project(req, &v); err != nil {
		return nil, err
	}
	v.describe(&a.kv)
	a.kvs[0] = &a.kv
	reply.Kvs = a.kvs[:]
	return reply, nil
}
