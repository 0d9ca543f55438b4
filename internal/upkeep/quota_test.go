package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// quotaOf returns a quota of 4 MiB, whose commands are applied at once.
func quotaOf(disk storetest.Disk) *Quota {
	propose := func(_ context.Context, command state.Command) error {
		batch := disk.Backend.Begin()
		defer batch.Publish()
		_, err := state.Apply(batch, batch.Mark().Index+1, 1, command, false, new(state.Effects))
		return err
	}
	return NewQuota(Replica{Store: disk.Store, Propose: propose, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}, 4<<20, false)
}

// The oldest changes are a first load, which frees nothing, and a cold disk is slow to say so.
func TestQuotaStopsCountingOnceTheFileOutgrowsTheCount(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	q := quotaOf(disk)
	fillTo := func(percent int64) {
		for q.inUse()+disk.Backend.Unflushed() < q.percent(percent) {
			key := fmt.Append(nil, q.replica.mark().Revision)
			storetest.Must(t, q.replica.request(t.Context(), &pb.PutRequest{Key: key, Value: make([]byte, 32<<10)}))
		}
		storetest.Must(t, disk.Backend.Flush(t.Context()))
	}
	fillTo(75)
	var due int64
	q.unswept = func(_ *backend.View, visit func(revision, frees int64) bool) error {
		time.Sleep(leastCountTime)
		storetest.Equal(t, "counting on, while the file stays as it is", visit(2, 0), true)
		fillTo(85)
		due = q.floorAfter(q.shareToShed(q.inUse()))
		storetest.Equal(t, "counting on, after it has grown", visit(3, 0), false)
		return nil
	}
	storetest.Must(t, q.makeRoom(t.Context()))
	if floor := q.replica.mark().Floor; floor != due || due == 0 {
		t.Errorf("the floor is %d, and the growth has made %d due", floor, due)
	}
}

func TestDeletionThatIsUnderWayRaisesNoAlarm(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	q := quotaOf(disk)
	storetest.BeginDeletion(t, disk.Backend)
	storetest.Must(t, q.makeRoom(t.Context()))
	storetest.Equal(t, "the alarm during the job", q.alarmed(), false)

	batch := disk.Backend.BeginLarge(t.Context())
	storetest.Must(t, state.FinishJob(batch))
	storetest.Must(t, batch.Commit())
	storetest.Must(t, q.makeRoom(t.Context()))
	storetest.Equal(t, "a full file after it", q.alarmed() || q.Undecided(), false)
}
