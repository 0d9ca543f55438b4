package watchpeer

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/watch"
)

// Promises: watch-4.
func TestALeaderThatIsOutOfReachIsNotAskedForEvents(t *testing.T) {
	for reason, wantLeader := range map[health.Reason]bool{health.Healthy: true, health.Relayed: false} {
		var verdict health.Verdict
		verdict.Reason = reason
		var askedLeader bool
		b := NewBorrower(BorrowerOptions{
			Verdict: func() *health.Verdict { return &verdict },
			Helper: func(_ uint64, hop int) (peer.Address, bool) {
				askedLeader = hop == read.MaxHops-1
				return peer.Address{}, false
			},
		})
		err := b.UseLine(t.Context(), watch.Peer{Upstream: true}, nil)
		if !errors.Is(err, read.ErrBehind) || askedLeader != wantLeader {
			t.Errorf("a replica that is %v asked the leader: %v, and got %v", reason, askedLeader, err)
		}
	}
}
