package watchpeer

import (
	"testing"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/watch"
)

// Promises: watch-6.
func TestTheLastLenderIsAskedAgainThoughAnotherIsNowPreferred(t *testing.T) {
	var asked uint64
	b := NewBorrower(BorrowerOptions{
		Verdict: func() *health.Verdict { return new(health.Verdict) },
		Helper: func(uint64, int) (peer.Address, bool) {
			asked++
			return peer.Address{Member: asked}, true
		},
	})
	for i, to := range []watch.Peer{{Upstream: true}, {Again: true}} {
		if lender, ok := b.choose(to); !ok || lender.Member != 1 {
			t.Errorf("request %d goes to member %d", i, lender.Member)
		}
	}
}
