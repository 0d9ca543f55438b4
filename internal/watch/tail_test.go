package watch

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// The keys' values come to more than a lone excerpt may hold, and than all streams share.
const hugeKeys, hugeValue = 600, 64 << 10

func hugeKey(i int) string { return fmt.Sprintf("k%04d", i) }

func (f *fixture) fillHuge() {
	for i := range hugeKeys {
		f.Do(put(hugeKey(i), strings.Repeat("v", hugeValue)))
	}
}

// deleteHuge deletes the second half of the keys and then the first, in one revision.
func (f *fixture) deleteHuge() {
	remove := func(from, end int) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
			RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(hugeKey(from)), RangeEnd: []byte(hugeKey(end))},
		}}
	}
	f.Do(&pb.TxnRequest{Success: []*pb.RequestOp{remove(hugeKeys/2, hugeKeys), remove(0, hugeKeys/2)}})
}

// A hugeWatcher watches the keys in [from, end).
type hugeWatcher struct {
	*client
	from, end           int
	prevKV, inFragments bool
}

func (f *fixture) watchHuge(w hugeWatcher, start int64) hugeWatcher {
	w.client = f.connect(nobody)
	w.watch(&pb.WatchCreateRequest{
		Key: []byte(hugeKey(w.from)), RangeEnd: []byte(hugeKey(w.end)), PrevKv: w.prevKV, Fragment: w.inFragments, StartRevision: start,
	})
	return w
}

func (f *fixture) watchHugeInEveryWay(start int64) (all []hugeWatcher) {
	for _, w := range []hugeWatcher{
		{end: hugeKeys, prevKV: true}, {end: hugeKeys, prevKV: true, inFragments: true}, {end: hugeKeys},
		{from: hugeKeys/2 - 2, end: hugeKeys/2 + 2, prevKV: true}, {from: 290, end: 291, inFragments: true},
	} {
		all = append(all, f.watchHuge(w, start))
	}
	return all
}

// expectDeletion requires the whole revision, in order and as one response.
func (w hugeWatcher) expectDeletion(revision int64) {
	w.t.Helper()
	var events []*mvccpb.Event
	for more := true; more; {
		response := w.next()
		if events, more = append(events, response.Events...), response.Fragment; more && !w.inFragments {
			w.t.Fatal("a fragment was sent unasked")
		}
	}
	for turn := range hugeKeys {
		if i := (turn + hugeKeys/2) % hugeKeys; i >= w.from && i < w.end {
			if len(events) == 0 || string(events[0].Kv.Key) != hugeKey(i) || events[0].Kv.ModRevision != revision ||
				(len(events[0].PrevKv.GetValue()) == hugeValue) != w.prevKV {
				w.t.Fatalf("the watcher of keys %d to %d did not get the deletion of key %d in its turn", w.from, w.end, i)
			}
			events = events[1:]
		}
	}
	if len(events) > 0 {
		w.t.Fatalf("%d events too many", len(events))
	}
}

func TestAHugeRevisionIsNotQueuedWhole(t *testing.T) {
	for name, late := range map[string]bool{"from the applier": false, "from the file": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.fillHuge()
			revision := f.Revision() + 1
			if late {
				f.lag()
			}
			watchers := f.watchHugeInEveryWay(revision)
			f.deleteHuge()
			f.swap()
			f.settle()
			f.settle() // a pass follows the first
			if held := f.hub.usage.bytes.Load(); held < leastShared || held > mostShared+leastShared {
				t.Errorf("%d bytes wait for clients that are not reading", held)
			}
			for _, w := range watchers {
				w.expectDeletion(revision)
			}
			f.Do(put(hugeKey(290), "later"))
			watchers[4].expect(fmt.Sprintf("%d PUT %s=later", revision+1, hugeKey(290)))
		})
	}
}

func TestAHugeRevisionIsLentInPieces(t *testing.T) {
	f := newFixture(t, 0)
	f.fillHuge()
	watchers, around := f.watchHugeInEveryWay(0), f.connect(nobody)
	around.watch(key("a"))
	f.lagBehindLender()
	f.Do(put("a", "before"))
	f.deleteHuge()
	revision := f.Revision()
	f.Do(put("a", "after"))

	// One more watcher comes when the borrower has measured a part of the revision.
	fetch := f.hub.opts.FetchPiece
	var fetched atomic.Int64
	f.hub.opts.FetchPiece = func(from Peer, want []byte) ([]byte, error) {
		if fetched.Add(1) == 10 {
			watchers = append(watchers, f.watchHuge(hugeWatcher{end: hugeKeys}, revision))
		}
		return fetch(from, want)
	}
	f.stream(func() {})
	f.stream(func() {})
	around.expect(fmt.Sprint(revision-1, " PUT a=before"), fmt.Sprint(revision+1, " PUT a=after"))
	for _, w := range watchers {
		w.expectDeletion(revision)
	}
	if len(watchers) != 6 {
		t.Error("no watcher came midway")
	}
}

func TestACompactionTakesNothingFromARevisionThatIsBeingSent(t *testing.T) {
	f := newFixture(t, 0)
	f.fillHuge()
	watchers := f.watchHugeInEveryWay(0)
	f.deleteHuge()
	revision := f.Revision()
	f.settle()
	f.Do(put("a", "later"))
	f.Do(&pb.CompactionRequest{Revision: f.Revision()})
	for _, w := range watchers {
		w.expectDeletion(revision)
	}
	waittest.Until(t, "no view is kept", func() bool {
		for pin := range uint64(len(watchers) + 1) {
			if view := f.hub.pieces.pins.View(pin); view != nil {
				view.Release()
				return false
			}
		}
		return true
	})
}

// Compacting at the revision leaves its events, but not their previous values.
func TestAResponseThatACompactionChangesIsNeverCompleted(t *testing.T) {
	f := newFixture(t, 0)
	f.fillHuge()
	w := f.watchHuge(hugeWatcher{end: hugeKeys, prevKV: true, inFragments: true}, 0)
	f.deleteHuge()
	f.settle()
	f.hub.pieces.pins.Close() // as when a client has stalled for too long
	f.Do(&pb.CompactionRequest{Revision: f.Revision()})
	for {
		select {
		case response := <-w.responses:
			if !response.Fragment {
				t.Fatal("the response was completed")
			}
		case <-w.ended:
			if !errors.Is(w.reason, errUnreadable) {
				t.Errorf("the stream ended with %v", w.reason)
			}
			return
		}
	}
}
