package watch

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// writeHistory writes enough small revisions to take a few watchers so many passes.
func (f *fixture) writeHistory(passes int) {
	puts := make([]proto.Message, leastPassEvents)
	for i := range puts {
		puts[i] = put(fmt.Sprint(i), "v")
	}
	for range passes {
		f.Do(puts...)
	}
}

func TestWatchersSpreadOverHistoryDoNotEachReadIt(t *testing.T) {
	const length = 40
	f := newFixture(t, 0)
	f.writeHistory(length)
	s := newCrowdSink().join(f, 1, 1, hotKey)[0]
	f.hub.await(func() {
		for start := int64(2); start < f.Revision(); start += 2 * leastPassEvents {
			s.create(permit{}, &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: start})
		}
	})
	f.awaitSent([]*Stream{s})
	if passes := testutil.ToFloat64(f.hub.metrics.passes); passes > length*3/2 {
		t.Errorf("%v passes over a history of %d", passes, length)
	}
}

func TestACrowdThatKeepsResumingFromThePastHoldsUpNoneThatCameBefore(t *testing.T) {
	const length = 20
	f := newFixture(t, 0)
	f.writeHistory(length)
	s := newCrowdSink().join(f, 1, 1, hotKey)[0]
	f.hub.await(func() {
		const first = 1000
		for id := int64(first); id < first+2*length; id++ {
			s.create(permit{}, &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: 2, WatchId: id})
			f.hub.catchUp()
		}
		if w := s.watchers[first]; w.behind() {
			t.Errorf("after twice the passes that it needs, the first is at %d of %d", w.cursor(), f.hub.head())
		}
	})
	f.awaitSent([]*Stream{s})
}
