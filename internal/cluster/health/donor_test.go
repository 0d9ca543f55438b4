package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/snapshot"
)

// Promises: slow-2.
func TestADonorThatIsStalledAndHasSentNothingIsGivenUpAtOnce(t *testing.T) {
	for _, c := range []struct {
		stalled  Part
		received int64
		givenUp  bool
	}{{Log, 0, true}, {Log, 1, false}, {NoPart, 0, false}} {
		synctest.Test(t, func(t *testing.T) {
			j := new(Judge)
			j.peers = []*record{
				{address: peer.Address{Member: 2}, Report: Report{Vitals: Vitals{Stalled: c.stalled}}},
				{address: peer.Address{Member: 3}, Report: Report{Fit: true, Vitals: Vitals{Following: true}}},
			}
			ctx, stop := j.WatchDonor(t.Context(), func() snapshot.Progress {
				return snapshot.Progress{Active: true, Phase: snapshot.PhaseWaiting, Received: c.received}
			}, 2)
			defer stop()
			if time.Sleep(stallLimit / 4); (ctx.Err() != nil) != c.givenUp {
				t.Errorf("%+v: the fetch's context has %v", c, ctx.Err())
			}
		})
	}
}
