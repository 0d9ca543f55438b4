package read

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestShortListHoldsNoRoomForAWholePiece(t *testing.T) {
	d := filledDisk(t)
	put(t, d, "short", []byte("value"))
	claim := memory.NewPool(memory.ClientBytes).NewAccount().Claim()
	request := &pb.RangeRequest{Key: []byte("short"), RangeEnd: []byte("shoru")}
	s := &scan{Scan: Scan{Credential: state.Server, Request: request, Claim: &claim}, reader: testReader(t, d.Store)}

	storetest.Must(t, s.claimPiece(t.Context()))
	storetest.Equal(t, "the bytes held while it waits for a round", cap(s.borrowed), 0)

	s.lookUp(t.Context(), Round{}.deadline())
	storetest.Must(t, s.err)
	storetest.Equal(t, "keys", s.piece.Count, 1)
	storetest.Equal(t, "the bytes held while it waits for its client", cap(s.borrowed), len(s.piece.Keys))
}

func TestCrowdTakesTurnsAndNobodyWaitsPastThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := make(crowd, 1)
		waited := func(ctx context.Context) (time.Duration, func()) {
			began := time.Now()
			end := c.await(ctx)
			return time.Since(began), end
		}
		took, first := waited(t.Context())
		storetest.Equal(t, "the first one's wait", took, 0)

		time.AfterFunc(time.Millisecond, first)
		took, second := waited(t.Context())
		storetest.Equal(t, "the wait for a turn to end", took, time.Millisecond)
		synctest.Wait()
		first()

		took, impatient := waited(t.Context())
		storetest.Equal(t, "the wait behind one that is stuck", took, crowdPatience)
		impatient()
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		took, gone := waited(cancelled)
		storetest.Equal(t, "a cancelled call's wait", took, 0)
		gone()

		storetest.Equal(t, "turns in use", len(c), 1)
		second()
		storetest.Equal(t, "turns in use at the end", len(c), 0)
	})
}

func TestOnlyALaggingReplicaHasListsTakeTurns(t *testing.T) {
	r := testReader(t, filledDisk(t).Store)
	r.awaitTurn(t.Context(), r.listers)
	storetest.Equal(t, "turns while current", len(r.listers), 0)
	r.file.missed.Store(r.file.store.Applier.Applied() + 1)
	r.awaitTurn(t.Context(), r.listers)
	storetest.Equal(t, "turns while lagging", len(r.listers), 1)
}
