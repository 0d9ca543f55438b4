package watch

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// queuedOfBacklog returns what waits for a client that does not read, once a peer has lent all that it has room for.
func (w *world) queuedOfBacklog(c *client) (queued int64, backlog []string) {
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	backlog = w.writeBacklog("a")
	time.Sleep(time.Second) // by synctest's clock
	return c.out.bytes.Load(), backlog
}

func TestStreamQueuesMoreOnlyWhileItIsFedFromTheShelf(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		queued, backlog := w.queuedOfBacklog(c)
		if queued < backlogBytes-chunkBytes || queued > backlogBytes+excerptBytes {
			w.t.Errorf("%d bytes of a backlog are queued, want about %d", queued, backlogBytes)
		}
		c.expect(backlog...)
		w.install(len(w.log))
		for range 4 * streamBytes / chunkBytes {
			w.Do(put("a", strings.Repeat("v", chunkBytes/2)))
			w.level(w.local)
		}
		w.settle()
		if c.out.bytes.Load() > streamBytes+2*chunkBytes {
			w.t.Errorf("%d bytes of later events are queued, want about %d", c.out.bytes.Load(), streamBytes)
		}
	})
}

func TestStreamQueuesNoMoreOfABacklogWhileOthersKeepManyExcerpts(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hub.shelf.ledger.bytes.Add(crowdBytes / 2)
		if queued, _ := w.queuedOfBacklog(w.connect(nobody)); queued > streamBytes+excerptBytes {
			w.t.Errorf("%d bytes are queued, want about %d", queued, streamBytes)
		}
	})
}
