package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func (c *client) expectCompacted(floor int64) {
	c.t.Helper()
	if got := c.next(); !got.Canceled || got.CompactRevision != floor {
		c.t.Errorf("got %v, want it compacted at %d", got, floor)
	}
}

// Promises: watch-3.
func TestARequestToAPeerDoesNotLowerTheFloorThatAWatcherIsTold(t *testing.T) {
	f := newFixture(t, 0)
	f.Do(put("a", "2"), put("a", "3"))
	current, late := f.connect(nobody), f.connect(nobody)
	current.watch(key("a"))
	f.lagBehindLender()
	f.Do(put("a", "4"), put("a", "5"), put("a", "6"))
	frames := 0
	f.stream(func() {
		if frames++; frames == 2 { // the peer has its view, and is to send from 4
			f.Do(&pb.CompactionRequest{Revision: 6})
			f.swap()
			late.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			late.expectCompacted(6)
		}
	})
	current.expect("4 PUT a=4", "5 PUT a=5", "6 PUT a=6")
}

// Promises: watch-3.
func TestAPeersFloorIsNotToldOnceTheFileHasAHigherOne(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	c.watch(key("a"))
	f.lagBehindLender()
	f.Do(put("a", "2"), put("a", "3"), put("a", "4"), &pb.CompactionRequest{Revision: 3})
	// The watcher's reprieve is refused only after the file has come.
	_, err := f.hub.borrow(f.peer(func() {}), refuseHuge, func(int64) bool {
		f.Do(&pb.CompactionRequest{Revision: 4})
		f.mu.Lock()
		defer f.mu.Unlock()
		f.frozen.Release()
		f.frozen = f.Pin() // in place, though the hub has yet to hear of it
		return false
	}, noReprieve)
	if err != nil {
		t.Fatal(err)
	}
	c.expectCompacted(4)
}
