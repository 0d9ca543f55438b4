package watch

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/swapline/swapline/internal/state"
)

// A crowd that resumes is spread over the history, and every request brings the events of all the watchers.
func TestOutsideWatchersThatAreSpreadOverABacklogAreGathered(t *testing.T) {
	synctest.Test(t, gatherOutsideWatchers)
}

func gatherOutsideWatchers(t *testing.T) {
	const excerpts = 24
	var requests atomic.Int64
	created := make(chan struct{})
	f := newLinkedFixture(t, func(ctx context.Context, _ []byte) error {
		select {
		case <-created:
			requests.Add(1)
		case <-ctx.Done():
		}
		return nil
	})
	var starts []int64
	for range excerpts {
		starts = append(starts, f.Do(put("out/busy", strings.Repeat("v", excerptBytes/2))).Revision)
		f.Do(put("out/busy", "v"))
	}
	last := f.Do(put("out/quiet", "1")).Revision
	f.connect(state.Server).watch(key("out/busy"))
	var crowd []*client
	for i := 0; i < len(starts); i += 2 {
		crowd = append(crowd, f.connect(state.Server))
		crowd[i/2].watch(keyFrom("out/quiet", starts[i]))
	}
	close(created)
	for _, c := range crowd {
		c.expect(fmt.Sprint(last, " PUT out/quiet=1"))
	}

	if count := requests.Load(); count > 4*excerpts {
		t.Errorf("a backlog of %d excerpts took %d requests", excerpts, count)
	}
}
