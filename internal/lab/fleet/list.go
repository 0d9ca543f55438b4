package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/record"
)

// bulkPage is the keys in a page of a list that leaves the values out.
const bulkPage = 10_000

var errWrongAnswer = errors.New("a wrong answer")

// sighting is a key as somebody last had it. It is zero for a key that did not exist.
type sighting struct{ revision, version int64 }

// listing reads a span at one revision, page by page.
type listing struct {
	span
	agent    *agent
	page     int // keys; zero means all at once
	keysOnly bool
	kind     record.Kind // of each page
	due      time.Time   // of the next page
	done     func(*listing, error)

	revision int64
	found    []sighting
}

// list asks for the next page.
func (s *reader) list(l *listing) {
	request := &pb.RangeRequest{Limit: int64(l.page), Revision: l.revision, KeysOnly: l.keysOnly && l.count > 1}
	if request.Key, request.RangeEnd = s.bounds(l.span); len(l.found) > 0 {
		request.Key = append(s.name(l.first+len(l.found)-1), 0)
	}
	newest := s.newest
	r := &read{request: request, agent: l.agent, kind: l.kind, due: l.due}
	r.done = func(reply *pb.RangeResponse, err error) {
		if err == nil {
			s.pages++
			l.revision = cmp.Or(l.revision, reply.Header.GetRevision())
			problem := cmp.Or(s.checkFresh("list", newest, reply.Header.GetRevision()), s.takePage(l, request.KeysOnly, reply))
			if !s.right(problem) {
				err = fmt.Errorf("%w: %w", errWrongAnswer, problem)
			}
		}
		if err != nil || len(l.found) == l.count {
			l.done(l, err)
			return
		}
		l.due = time.Now()
		s.list(l)
	}
	s.read(r)
}

// takePage makes sure that a page has exactly the next keys, each as it was at the list's revision.
func (s *keyspace) takePage(l *listing, keysOnly bool, reply *pb.RangeResponse) error {
	if l.found == nil {
		l.found = make([]sighting, 0, l.count)
	}
	if l.first == broadcastID && len(reply.Kvs) == 0 {
		l.found = append(l.found, sighting{})
		return nil
	}
	left := l.count - len(l.found)
	if err := checkCount(left, min(cmp.Or(l.page, left), left), reply); err != nil {
		return err
	}
	for _, kv := range reply.Kvs {
		id := l.first + len(l.found)
		err := s.checkKey(id, kv, l.revision)
		if err == nil && !keysOnly {
			_, err = s.checkValue(id, kv)
		}
		if key := s.key(id); err == nil && key != nil {
			err = key.checkRead(write{}, kv, l.revision)
			key.learnRevision(kv.ModRevision)
		}
		if err != nil {
			return err
		}
		l.found = append(l.found, sighting{kv.ModRevision, kv.Version})
	}
	return nil
}

// sendPagedScan lists many groups, as an API server does.
func (s *reader) sendPagedScan(due time.Time) {
	groups := s.groupsWith(s.plan.ScanKeys)
	s.inFlight++
	s.list(&listing{
		span: s.groups(s.random.IntN(s.Data.Groups-groups+1), groups), agent: s.pickAgent(), page: s.Page, kind: record.Page, due: due,
		done: func(_ *listing, err error) { s.finish(record.Scan, due, err) },
	})
}
