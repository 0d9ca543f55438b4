package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
)

// emptiedRanges are those of which a transaction has deleted many keys, and where it has put none since.
// Another deletion there would only walk the dead keys again, while every other write waits.
type emptiedRanges struct{ spans schema.SpanSet }

func (e *emptiedRanges) noteDeletion(req *pb.DeleteRangeRequest, keys int64) {
	if keys >= ManyKeys {
		e.spans.Add(schema.SpanOf(req.Key, req.RangeEnd))
	}
}

func (e *emptiedRanges) notePut(key []byte) {
	if e.spans != nil && e.spans.Holds(key) {
		e.spans = nil
	}
}

// deletesNothing reports whether a deletion is passed over. Below version 5 none is, since its walk counts as work.
func (u *update) deletesNothing(req *pb.DeleteRangeRequest) (bool, error) {
	if u.emptied.spans == nil || !u.emptied.spans.Covers(req.Key, req.RangeEnd) {
		return false, nil
	}
	version, err := ClusterVersion(u.r)
	return version >= compat.Fifth, err
}
