package write

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestAFullWindowHoldsBackOnlyOrdinaryWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := (&hop{propose: func(state.Command) state.Result { return state.Result{} }}).path(t)
		w, longAgo := p.window, time.Now().Add(-windowPatience)
		huge := slices.Repeat([]write{{command: storetest.Put(1)}}, windowBytes/windowOverhead)
		_, cost := nextPiece(huge, work)
		storetest.Must(t, w.enter(t.Context(), cost, longAgo.Add(time.Second)))
		storetest.Equal(t, "a second batch fits", w.tryEnter(cost), true)
		storetest.Equal(t, "a write more fits", w.tryEnter(windowOverhead), false)

		storetest.Equal(t, "a write that has waited too long", w.enter(t.Context(), windowOverhead, longAgo), rpctypes.ErrGRPCRequestTooManyRequests)
		deposed, cancel := context.WithCancel(t.Context())
		cancel()
		storetest.Equal(t, "a write on a deposed leader", w.enter(deposed, windowOverhead, time.Now()), raftnode.ErrNotLeader)
		storetest.Must(t, p.Commit(t.Context(), state.Expire(nil)).Err)

		go w.leave(cost)
		storetest.Must(t, w.enter(t.Context(), windowOverhead, time.Now().Add(time.Minute)))
	})
}
