package upkeep

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestATurnDoesNotAgeWhileAJobKeepsItFromBeingTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
		turns, key, lapses := &Turns{Replica: quotaOf(disk).replica}, []byte("lock/1"), 0
		storetest.Must(t, turns.request(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 600}))
		storetest.Must(t, turns.request(t.Context(), state.Contend(1, &pb.PutRequest{Key: key, Lease: 1})))
		storetest.Must(t, turns.Propose(t.Context(), state.AdvanceCall(key, 1, state.CallWaits)))
		turns.Leading = func() bool { return true }
		turns.Propose = func(context.Context, state.Command) error { lapses++; return nil }
		tend := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(choreInterval) {
				storetest.Must(t, turns.Tend(t.Context()))
			}
		}
		tend(turnLimit / 2)
		storetest.BeginDeletion(t, disk.Backend)
		tend(2 * turnLimit)
		time.Sleep(2 * turnLimit) // as when another chore waits for the job
		batch := disk.Backend.BeginLarge(t.Context())
		storetest.Must(t, state.FinishJob(batch))
		storetest.Must(t, batch.Commit())
		tend(turnLimit / 5)
		storetest.Equal(t, "lapses just after the job", lapses, 0)
		tend(turnLimit / 2)
		storetest.Equal(t, "a lapse once the rest of its time has run", lapses > 0, true)
	})
}
