package read

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/state"
)

// returning is a cluster that gives no read index, and that the replica seems to follow once it has asked for one.
type returning struct {
	farAhead
	asked atomic.Bool
}

func (c *returning) ReadIndex(context.Context, int, batch.Pace) (uint64, error) {
	c.asked.Store(true)
	return 0, ErrBehind
}

func (c *returning) Following() bool { return c.asked.Load() }

func TestFreshVerdictOnAWatchWaitsForARoundThoughTheReplicaSeemsToFollow(t *testing.T) {
	for fresh, want := range map[bool]error{false: nil, true: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			r := testReader(t, filledDisk(t).Store)
			r.upstream = new(returning)
			r.highWater.found.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if err := r.MayRead(ctx, state.Credential{}, []byte("key"), nil, fresh); !errors.Is(err, want) {
				t.Errorf("with fresh %v, the verdict is %v, want %v", fresh, err, want)
			}
		})
	}
}
