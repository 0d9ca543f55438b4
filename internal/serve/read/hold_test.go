package read

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// scanPastACompaction stops for a while after its first piece, and has its revision compacted meanwhile.
func scanPastACompaction(t *testing.T, stop time.Duration) error {
	d := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	put(t, d, "a", largeValue(0))
	put(t, d, "b", largeValue(1))
	r, claim := testReader(t, d.Store), memory.NewPool(memory.ClientBytes).NewAccount().Claim()
	defer claim.Release()
	r.highWater.found.Store(true)
	r.upstream = farAhead{}
	everything, pieces := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, 0
	return r.Scan(t.Context(), Scan{Credential: state.Server, Request: everything, Consistency: Serializable, Claim: &claim}, func(state.Piece) error {
		if pieces++; pieces > 1 {
			return nil
		}
		put(t, d, "later", nil)
		b := d.Backend.Begin()
		compact, err := state.Internal(&pb.CompactionRequest{Revision: b.Mark().Revision})
		storetest.Must(t, err)
		_, err = state.Apply(b, b.Mark().Index+1, 1, compact, false, new(state.Effects))
		storetest.Must(t, err)
		b.Publish()
		time.Sleep(stop)
		return nil
	})
}

func TestAScanOfOverHalfAnHourOutlastsACompaction(t *testing.T) {
	for _, stop := range []time.Duration{time.Minute, 32 * time.Minute} {
		synctest.Test(t, func(t *testing.T) { storetest.Must(t, scanPastACompaction(t, stop)) })
	}
}
