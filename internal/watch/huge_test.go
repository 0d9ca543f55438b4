package watch

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestWatchersThatReplayAHugeRevisionDoNotEachHoldACopy(t *testing.T) {
	const values, valueBytes, watchers = 8, 1 << 20, 8
	f := newFixture(t, 0)
	for i := range values {
		f.Do(put(fmt.Sprint("a", i), strings.Repeat("v", valueBytes)))
	}
	f.Do(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
	for range watchers {
		c := f.connect(nobody)
		c.watch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), StartRevision: f.Revision(), PrevKv: true, Fragment: true})
		if first := c.next(); !first.Fragment || len(first.Events) == 0 {
			t.Fatalf("the first response has %d events, and Fragment is %v", len(first.Events), first.Fragment)
		}
	}
	// What all streams share, one copy of the revision, and a fragment in flight for each.
	const limit = sharedBytes + values*valueBytes + watchers*fragmentBytes
	var fault error
	if held := f.hub.opts.Memory.Used(); held > limit {
		fault = fmt.Errorf("%d watchers hold %d MiB for a revision of %d MiB", watchers, held>>20, values*valueBytes>>20)
	}
	knownbug.Fails(t, fault)
}
