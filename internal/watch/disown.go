package watch

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// disownGrace is how long a client has to take the news that its watches are over.
const disownGrace = time.Second

// disown ends every watcher as compacted, since the cluster has gone on with another history. A client
// that resumed there would skip the events at the revisions that it has had. This makes it read afresh.
func (h *Hub) disown() {
	for w := range h.all {
		response := newResponse(w.id, h.head)
		response.CompactRevision = 1 // a client that starts again from this misses nothing
		w.cancel(response)
	}
	for s := range h.streams {
		s.endAfter(disownGrace, rpctypes.ErrGRPCCompacted)
	}
	for s := range h.streams {
		s.out.queue.Wait()
	}
}
