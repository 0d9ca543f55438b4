package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// Promises: fork-4.
func TestWatchersOfALostHistoryEndAsCompacted(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(state.Credential{})
	c.watch(&pb.WatchCreateRequest{Key: []byte("k")})
	f.stop(epoch.ErrForked)
	if response := c.next(); !response.Canceled || response.CompactRevision == 0 {
		t.Errorf("got %v, want a cancellation that makes the client read afresh", response)
	}
}

func TestOnlyStartsThatALostHistoryExplainsAreTakenForItsResumes(t *testing.T) {
	for _, c := range []struct {
		lost, now, start int64
		want             bool
	}{
		{50, 10, 51, true}, {50, 10, 12, true}, {50, 90, 51, true},
		{50, 10, 11, false}, {50, 10, 5, false}, {50, 10, 52, false}, {50, 50, 51, false}, {50, 90, 40, false}, {0, 10, 1, false},
	} {
		w := &watcher{stream: &Stream{hub: &Hub{opts: Options{LostRevision: c.lost}}}, next: c.start}
		if got := w.resumesLostHistory(c.now); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
