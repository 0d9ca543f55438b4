package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestALaggingReplicaBorrowsAHugeRevision(t *testing.T) {
	var fault error
	inWorld(t, func(w *world) {
		c := w.connectWithWindow(caller{}, 100)
		c.watch(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true})
		w.level(w.local)
		for i := range largestExcerpt>>20 + 2 {
			w.Do(put(fmt.Sprint("k", i), strings.Repeat("v", 1<<20)))
		}
		w.Do(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
		time.Sleep(firstMove + time.Second)
		if c.hasEnded() {
			fault = fmt.Errorf("the stream ended, though the peers have its events: %w", c.reason)
		}
	})
	knownbug.Fails(t, fault)
}
