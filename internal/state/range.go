package state

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state/schema"
)

const (
	// sortSlack is how many losing candidates a sorted, limited range holds
	// before it drops them, so that its memory follows the limit. A range with
	// more candidates than that is long, and has its ties in the order of their keys.
	sortSlack      = 4096
	sortSlackBytes = 4 << 20
)

// project leaves in v the fields that req is to get.
func (k keyspace) project(req *pb.RangeRequest, v *version) error {
	if !req.KeysOnly {
		return k.load(v)
	}
	v.value = nil
	return nil
}

func passesFilters(req *pb.RangeRequest, v *version) bool {
	within := func(n, low, high int64) bool { return n >= low && (high == 0 || n <= high) }
	return within(v.at.revision, req.MinModRevision, req.MaxModRevision) &&
		within(v.created, req.MinCreateRevision, req.MaxCreateRevision)
}

func hasFilters(req *pb.RangeRequest) bool {
	return req.MinModRevision|req.MaxModRevision|req.MinCreateRevision|req.MaxCreateRevision != 0
}

// InKeyOrder reports whether a range is returned in the order in which it is scanned.
func InKeyOrder(req *pb.RangeRequest) bool {
	return req.SortTarget == pb.RangeRequest_KEY && req.SortOrder != pb.RangeRequest_DESCEND
}

var sortTargets = map[pb.RangeRequest_SortTarget]func(a, b *version) int{
	pb.RangeRequest_KEY:     func(a, b *version) int { return bytes.Compare(a.key, b.key) },
	pb.RangeRequest_VERSION: func(a, b *version) int { return cmp.Compare(a.number, b.number) },
	pb.RangeRequest_CREATE:  func(a, b *version) int { return cmp.Compare(a.created, b.created) },
	pb.RangeRequest_MOD:     func(a, b *version) int { return cmp.Compare(a.at.revision, b.at.revision) },
	pb.RangeRequest_VALUE:   func(a, b *version) int { return bytes.Compare(a.value, b.value) },
}

// A selection gathers the versions that a range returns.
type selection struct {
	req      *pb.RangeRequest
	versions []*version
	block    []version // where the next versions go
	count    int64
	more     bool
	// bytes are in the values that have been loaded, and settled of them were there after the last settle.
	bytes, settled int
	// kept and keptBytes also count the versions that have been dropped since.
	kept, keptBytes int
}

func (s *selection) keep(v *version) {
	if len(s.block) == 0 {
		s.block = make([]version, min(len(s.versions)+4, 256))
	}
	s.block[0], s.bytes = *v, s.bytes+len(v.value)
	s.kept, s.keptBytes = s.kept+1, s.keptBytes+len(v.value)
	s.block[0].links = nil // which may be part of a record that is not wanted
	s.versions, s.block = append(s.versions, &s.block[0]), s.block[1:]
}

// full reports whether no later key can change the result.
func (s *selection) full() bool {
	req := s.req
	return req.Limit > 0 && int64(len(s.versions)) > req.Limit && InKeyOrder(req)
}

// order leaves the ties of a short range as etcd's sort does. That needs all of them in memory.
func (s *selection) order() func(a, b *version) int {
	ascending := sortTargets[s.req.SortTarget]
	byTarget := ascending
	if s.req.SortOrder == pb.RangeRequest_DESCEND {
		byTarget = func(a, b *version) int { return ascending(b, a) }
	}
	if s.kept <= sortSlack && s.keptBytes <= sortSlackBytes {
		return byTarget
	}
	return func(a, b *version) int {
		if order := byTarget(a, b); order != 0 {
			return order
		}
		return bytes.Compare(a.key, b.key)
	}
}

// settle sorts the selection and cuts it to the limit.
func (s *selection) settle() {
	if !InKeyOrder(s.req) {
		slices.SortFunc(s.versions, s.order())
	}
	if s.req.Limit > 0 && int64(len(s.versions)) > s.req.Limit {
		for _, loser := range s.versions[s.req.Limit:] {
			s.bytes, *loser = s.bytes-len(loser.value), version{}
		}
		s.versions, s.more = s.versions[:s.req.Limit], true
	}
	s.settled = s.bytes
}

func (q *query) consider(s *selection, v *version) error {
	s.count++
	if s.full() || !passesFilters(s.req, v) {
		return nil
	}
	if s.req.SortTarget == pb.RangeRequest_VALUE {
		if err := q.load(v); err != nil {
			return err
		}
	} else if s.req.KeysOnly {
		v.value = nil
	}
	s.keep(v)
	crowded := int64(len(s.versions)-sortSlack)/2 > s.req.Limit || s.bytes > 2*s.settled+sortSlackBytes
	if s.req.Limit > 0 && crowded && !InKeyOrder(s.req) {
		s.settle()
	}
	return q.hold(len(s.versions)*keyValueOverhead + s.bytes)
}

func (q *query) rangeKeys(req *pb.RangeRequest) (*pb.RangeResponse, error) {
	if len(req.RangeEnd) == 0 {
		reply, err := q.rangeOne(req)
		if len(reply.GetKvs()) > 0 {
			err = q.spend(len(req.Key) + len(reply.Kvs[0].Value))
		}
		return reply, err
	}
	revision, err := q.resolve(req.Revision)
	if err != nil {
		return nil, err
	}
	s := selection{req: req}
	if err := q.gather(&s, revision); err != nil {
		return nil, err
	}
	s.settle()
	for _, v := range s.versions {
		if err := q.prepare(req, v); err != nil {
			return nil, err
		}
	}
	return &pb.RangeResponse{Header: q.header(), Kvs: keyValues(s.versions), More: s.more, Count: s.count}, nil
}

// gather fills a selection and its count.
func (q *query) gather(s *selection, revision int64) (err error) {
	whole := schema.SpanOf(s.req.Key, s.req.RangeEnd)
	var rest []byte // the first key that a full page has no use for
	if s.req.CountOnly {
		s.count, err = q.countFrom(whole, whole.From, 0, revision)
		return err
	}
	err = q.eachLive(whole, revision, func(v *version) (bool, error) {
		if s.full() {
			rest = v.key
			return false, nil
		}
		return true, q.consider(s, v)
	})
	if err != nil || rest == nil {
		return err
	}
	s.count, err = q.countFrom(whole, rest, s.count, revision)
	return err
}

// countFrom counts the keys of a range, of which so many come before rest.
func (q *query) countFrom(whole schema.Span, rest []byte, before, revision int64) (int64, error) {
	if q.counts != nil && revision == q.revision {
		return q.counts.of(q, whole)
	}
	more, err := q.count(schema.Span{From: rest, To: whole.To}, revision)
	return before + more, err
}

// prepare readies v for keyValues and charges it to the reply.
func (q *query) prepare(req *pb.RangeRequest, v *version) error {
	if err := q.project(req, v); err != nil {
		return err
	}
	return q.spend(v.size())
}

// keyValues describes versions, in two allocations.
func keyValues(versions []*version) []*mvccpb.KeyValue {
	block, kvs := make([]mvccpb.KeyValue, len(versions)), make([]*mvccpb.KeyValue, len(versions))
	for i, v := range versions {
		v.describe(&block[i])
		kvs[i] = &block[i]
	}
	return kvs
}

// Bounds returns a range in etcd's notation as [from, to). A nil to means no end.
func Bounds(key, end []byte) (from, to []byte) {
	s := schema.SpanOf(key, end)
	return s.From, s.To
}
