package write

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestAFullWindowHoldsBackOnlyOrdinaryWrites(t *testing.T) {
	w, longAgo := newWindow(), time.Now().Add(-windowPatience)
	small, huge := []write{{command: storetest.Put(1)}}, make([]write, windowBytes/windowOverhead)
	for i := range huge {
		huge[i] = small[0]
	}
	leave, err := w.enter(t.Context(), huge, longAgo)
	storetest.Must(t, err)
	_, err = w.enter(t.Context(), huge, longAgo)
	storetest.Must(t, err)
	storetest.Equal(t, "crowded", w.crowded(), true)

	_, err = w.enter(t.Context(), small, longAgo)
	storetest.Equal(t, "a write that has waited too long", err, rpctypes.ErrGRPCRequestTooManyRequests)
	deposed, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = w.enter(deposed, small, time.Now())
	storetest.Equal(t, "a write on a deposed leader", err, raftnode.ErrNotLeader)
	_, err = w.enter(t.Context(), []write{{command: state.Expire(nil)}}, longAgo)
	storetest.Must(t, err)

	go leave()
	_, err = w.enter(t.Context(), small, time.Now().Add(time.Minute))
	storetest.Must(t, err)
}
