package watch

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAHubIsMakingUpOnlyUntilItsWatchersAreLevel(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		c.watch(&pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true})
		backlog := w.writeBacklog("a")
		backlog = backlog[len(c.next().Events):]
		synctest.Wait()
		if !w.hub.MakingUp() {
			w.t.Error("the hub is not making up, with most of a backlog to go")
		}
		c.readEvery(0, backlog)
		if time.Sleep(borrowPause); w.hub.MakingUp() {
			w.t.Error("the hub is making up, although it only borrows what is new")
		}
	})
}
