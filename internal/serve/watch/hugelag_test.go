package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const hugeKeys = largestExcerpt>>20 + 2

// fillHuge writes more under "k" than an excerpt holds, which this replica applies too.
func (w *world) fillHuge() {
	for i := range hugeKeys {
		w.Do(put(fmt.Sprintf("k%02d", i), strings.Repeat("v", 1<<20)))
	}
	w.level(w.local, w.helpers[0], w.helpers[1])
}

// deleteHuge puts small revisions on both sides of a huge one, and returns what a watcher of them all is due.
func (w *world) deleteHuge() (events []string) {
	events = append(events, fmt.Sprint(w.Do(put("j", "1")).Revision, " PUT j=1"))
	revision := w.Do(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}).Revision
	for i := range hugeKeys {
		events = append(events, fmt.Sprintf("%d DELETE k%02d= was vvvvvvvv", revision, i))
	}
	events = append(events, fmt.Sprint(w.Do(put("l", "2")).Revision, " PUT l=2"))
	w.level(w.helpers[:]...)
	return events
}

func watchOfHuge() *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte("j"), RangeEnd: []byte("m"), PrevKv: true, Fragment: true}
}

// Promises: watch-4.
func TestALaggingReplicaBorrowsAHugeRevision(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillHuge()
		all, one, bare, other := w.connect(nobody), w.connect(nobody), w.connect(nobody), w.connect(nobody)
		all.watch(watchOfHuge())
		one.watch(&pb.WatchCreateRequest{Key: []byte("k07"), PrevKv: true})
		bare.watch(&pb.WatchCreateRequest{Key: []byte("j"), RangeEnd: []byte("m")})
		other.watch(key("l"))
		want := w.deleteHuge()
		other.expect(want[len(want)-1]) // though the others read nothing yet
		one.expect(want[1+7])
		all.expect(want...)
		for i := range want {
			want[i] = strings.TrimSuffix(want[i], " was vvvvvvvv")
		}
		bare.expect(want...)
		time.Sleep(firstMove + time.Second)
		if all.hasEnded() {
			w.t.Errorf("the stream ended, though the peers have its events: %v", all.reason)
		}
	})
}

// Promises: watch-4.
func TestTheFileServesAHugeRevisionThatTheLeaderDidNotLend(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillHuge()
		c := w.connectAs(caller{simple: true, deaf: true})
		c.watch(watchOfHuge())
		w.leader.down.Store(true)
		want := w.deleteHuge()
		c.expect(want[0])
		time.Sleep(time.Second)
		w.level(w.local)
		c.expect(want[1:]...)
	})
}

// It would take the excerpt that names the revision for the end of the peer's history.
func TestNoHugeRevisionIsNamedToABorrowerOfRelease6(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillHuge()
		from := w.Revision() + 1
		w.deleteHuge()
		asked, err := encode(request{Want: Want{From: from, PrevKV: true}})
		if err != nil {
			w.t.Fatal(err)
		}
		err = newLender(w.leader.Pin).Lender.Lend(w.t.Context(), &recordedLine{}, asked)
		if !errors.Is(err, errHugeRevision) {
			w.t.Errorf("the answer ended with %v", err)
		}
	})
}

func TestABorrowedHugeRevisionOutlastsACompaction(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillHuge()
		c := w.connect(nobody)
		c.watch(watchOfHuge())
		want := w.deleteHuge()
		c.expect(want[:2]...)
		time.Sleep(time.Second)
		w.Do(&pb.CompactionRequest{Revision: w.Revision()})
		w.level(w.helpers[:]...)
		time.Sleep(2 * graceTime)
		c.expect(want[2:]...)
	})
}

func TestTheRestOfABorrowedHugeRevisionIsReadFromTheFileOnceThatHasIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillHuge()
		c := w.connect(nobody)
		c.watch(watchOfHuge())
		want := w.deleteHuge()
		c.expect(want[:2]...)
		w.level(w.local)
		c.expect(want[2:10]...)
		w.Do(&pb.CompactionRequest{Revision: w.Revision()})
		w.level(w.local)
		w.noLoans.Store(true) // as after an election
		c.expect(want[10:]...)
	})
}
