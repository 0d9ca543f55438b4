package raftnode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

// A donor waits 30 s, and then keeps its file for 10 s and a tenth of the transfer's time.
func TestLogIsHeldForASilentPeerWhileItsTransferCouldGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeers()
		for _, c := range []struct{ spent, lasts time.Duration }{{970 * time.Second, 140 * time.Second}, {0, 43 * time.Second}} {
			p.record(1, report{NeedsLogAfter: 7})
			for range c.spent / reportAtLeastEvery {
				time.Sleep(reportAtLeastEvery)
				p.record(1, report{NeedsLogAfter: 7})
			}
			time.Sleep(c.lasts)
			storetest.Equal(t, "the hold as the loan ends", p.hold(), 7)
			time.Sleep(holdSlack + time.Second)
			storetest.Equal(t, "the hold after it", p.hold(), store.NoHold)
			p.record(1, report{})
		}
	})
}

func TestAnAbsenceDoesNotCountAsTimeSpentOnATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeers()
		p.record(1, report{NeedsLogAfter: 7})
		time.Sleep(24 * time.Hour)
		p.record(1, report{NeedsLogAfter: 7})
		time.Sleep(time.Minute)
		storetest.Equal(t, "the hold", p.hold(), store.NoHold)
	})
}

// A peer whose own disk is full holds the log for good, and a hold may take the room of a second file.
func TestAVoterThatFetchesAFileHoldsNoLogForAnother(t *testing.T) {
	r := newRig(t)
	r.peers.record(2, report{NeedsLogAfter: 1})
	r.drive(func() {
		storetest.Equal(t, "the hold", r.ticker.logHold(), 1)
		r.transfer.startFetch(9)
		storetest.Equal(t, "the hold during a fetch", r.ticker.logHold(), store.NoHold)
	})
}
