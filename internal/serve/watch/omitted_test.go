package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Promises: watch-2.
func TestCompactionJustAfterUnpublishedEventsSparesCurrentWatchers(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(state.Credential{})
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("z")})
	busy, resume := make(chan struct{}), make(chan struct{})
	f.hub.inbox.post(func() { close(busy); <-resume })
	<-busy

	publish := f.Published
	f.Do(put("before", "1"))
	f.Published = func(view *backend.View, _ state.Effects) { publish(view, state.Effects{EventsOmitted: true}) }
	f.Do(put("large", "2"))
	f.Published = publish
	f.Do(put("after", "3"))
	f.Do(&pb.CompactionRequest{Revision: f.Do(put("last", "4")).Revision})
	close(resume)
	c.expect("2 PUT before=1", "3 PUT large=2", "4 PUT after=3", "5 PUT last=4")
}
