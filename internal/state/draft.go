package state

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Draft is work on one put that can be done before its turn, beside the applier.
// It decides nothing, so a command has the same outcome with its own draft, with another's and with none.
type Draft struct {
	// key and value point into the command, and so tell it from any other.
	key, value []byte
	// room is the record, but for a header in its first headroom bytes.
	room []byte
}

const (
	// headroom holds the locator and header of all but a few versions.
	headroom = 64
	// MostDraftBytes is the longest value that gets a draft. It bounds the memory that reading ahead takes.
	MostDraftBytes = 64 << 10
)

// solePut returns the put that is all that a request does if it succeeds, or nil.
func solePut(req proto.Message) *pb.PutRequest {
	if t, ok := req.(*pb.TxnRequest); ok && len(t.Success) == 1 {
		return t.Success[0].GetRequestPut()
	}
	put, _ := req.(*pb.PutRequest)
	return put
}

func draftOf(put *pb.PutRequest) Draft {
	if len(put.GetKey()) == 0 || put.IgnoreValue || len(put.Value) > MostDraftBytes {
		return Draft{}
	}
	return Draft{key: put.Key, value: put.Value}
}

// Complete does the work of a draft that [Command.Foresee] has begun.
func (d *Draft) Complete() {
	if d.key == nil {
		return
	}
	var header [headroom]byte
	d.room = bytes.Join([][]byte{header[:], d.key, d.value}, nil)
}

func (d *Draft) isFor(put *pb.PutRequest) bool {
	return d != nil && d.key != nil && &d.key[0] == &put.Key[0]
}

// takeRoom gives the room away once: a batch that is dropped may have left pointers into it.
func (d *Draft) takeRoom() []byte {
	room := d.room
	d.room = nil
	return room
}

// ApplyShort is the function [ApplyShort], with less left to do if d is the command's. d may be nil.
func (d *Draft) ApplyShort(
	b *backend.Batch, index, term uint64, cmd Command, wantReply bool, fx *Effects,
) (Result, error) {
	return applyWithin(LongWork, d, b, index, term, cmd, wantReply, fx)
}

// Prefetch asks for the memory that applying a command with its draft will read. d may be nil.
func (d *Draft) Prefetch(c Command) {
	if d == nil || d.room == nil {
		c.prefetch()
		return
	}
	c.PrefetchKeys()
	memory.PrefetchBytes(d.room[:headroom+len(d.key)])
}
