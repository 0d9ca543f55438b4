package state

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A small list has at most SmallListBytes of keys, and is found in smallListSteps entries of the index.
const (
	SmallListBytes = 32 << 10
	smallListSteps = 512
)

// ErrNotSmall means that a list must be read as a scan.
var ErrNotSmall = errors.New("state: the list is not small")

// List is [KeyReply.Query] for a range in key order. The reply has its keys as encoded
// fields. It reads no value before the index has shown that the list is small.
func (a *KeyReply) List(r backend.Counter, c Credential, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	a.reset()
	s := scanner{query: query{ctx: context.Background(), keyspace: keyspaceOf(r), mostSteps: smallListSteps}, index: r, req: req}
	if err := s.begin(c); err != nil {
		return nil, err
	}
	defer func() { clear(a.found) }() // they point into the view
	left := SmallListBytes
	err := s.advance(func(v *version, size int) (fits bool, _ error) {
		if left -= size; left < 0 {
			return false, ErrNotSmall
		}
		a.found = append(a.found, sizedVersion{*v, size})
		return true, nil
	})
	if view, ok := r.(*backend.View); ok && err == nil && !req.KeysOnly {
		expectVersions(view, a.found)
	}
	s.window = &a.window
	for i := 0; err == nil && i < len(a.found); i++ {
		a.keys, err = s.appendKey(a.keys, &a.found[i].version, a.found[i].size)
	}
	if err != nil {
		return nil, err
	}
	a.header.Revision = s.Head
	a.reply.Header, a.reply.Count, a.reply.More = &a.header, s.Count, s.More
	a.reply.ProtoReflect().SetUnknown(a.keys)
	return &a.reply, nil
}

// A sizedVersion is a key of a reply, and its encoded size there.
type sizedVersion struct {
	version
	size int
}
