package state

// A partial file holds the keys under some prefixes with their history, and the common entries. It has no leases
// and no job. No command is applied to it: a replica with a whole file sends it deltas (delta.go).

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ErrPartial refuses to let a partial file stand for a store.
var ErrPartial = errors.New("no store can be made from the file of a replica with --follow-prefix")

// Prefixes are in order, and none begins with another. To have none is to have the whole store.
type Prefixes []string

// NewPrefixes takes any list.
func NewPrefixes(list ...string) (p Prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(list)) {
		if len(p) == 0 || !strings.HasPrefix(prefix, p[len(p)-1]) {
			p = append(p, prefix)
		}
	}
	return p
}

// Spans returns the keys under the prefixes, or nil if there are no prefixes.
func (p Prefixes) Spans() (set schema.SpanSet) {
	for _, prefix := range p {
		set.Add(schema.Span{From: []byte(prefix), To: schema.PrefixEnd([]byte(prefix))})
	}
	return set
}

// PrefixesOf returns those of a partial file, and nil for any other.
func PrefixesOf(r backend.Reader) (p Prefixes, _ error) {
	stored, err := r.Get(schema.MetaBucket, schema.PrefixesKey)
	if stored != nil && json.Unmarshal(stored, &p) != nil {
		return nil, schema.Damaged("malformed prefixes")
	}
	return p, err
}

// RequireWhole refuses a partial file.
func RequireWhole(r backend.Reader) error {
	p, err := PrefixesOf(r)
	if len(p) > 0 {
		return fmt.Errorf("%w: it has only the keys under %q. Use a backup, a voter's disk or a whole read replica's", ErrPartial, p)
	}
	return err
}

// MakePartial marks a blank file as one that holds only these prefixes.
func MakePartial(b *backend.Batch, p Prefixes) {
	stored, _ := json.Marshal(p) // strings always encode
	b.Put(schema.MetaBucket, schema.PrefixesKey, stored)
}

// Within reports whether a partial file with these keys gives the same answer to a [Query] as a whole one.
func Within(held schema.SpanSet, req proto.Message) bool {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return held.Covers(req.Key, req.RangeEnd)
	case *pb.TxnRequest:
		outside := func(op *pb.RequestOp) bool {
			if nested := op.GetRequestTxn(); nested != nil {
				return !Within(held, nested)
			}
			return op.GetRequestRange() == nil || !Within(held, op.GetRequestRange())
		}
		return !slices.ContainsFunc(req.Compare, func(c *pb.Compare) bool { return !held.Covers(c.GetKey(), c.GetRangeEnd()) }) &&
			!slices.ContainsFunc(req.Success, outside) && (len(req.Compare) == 0 || !slices.ContainsFunc(req.Failure, outside))
	case *pb.AlarmRequest, *pb.MemberListRequest, *pb.InternalAuthenticateRequest, *pb.AuthStatusRequest,
		*pb.AuthUserGetRequest, *pb.AuthUserListRequest, *pb.AuthRoleGetRequest, *pb.AuthRoleListRequest:
		return true
	}
	return false
}
