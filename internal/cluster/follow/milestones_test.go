package follow

import (
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

func TestAReadIndexHoldsAtAPartialReplicaOnlyIfItsFeedHasThatMilestone(t *testing.T) {
	const index, sum = 10, 7
	for name, c := range map[string]struct {
		index uint64
		sum   epoch.Digest
		holds bool
	}{
		"the same":        {index, sum, true},
		"another history": {index, sum + 1, false},
		"passed over":     {index + 1, sum, false},
	} {
		var delta state.DeltaHead
		delta.Index, delta.Sum = c.index, c.sum

		var early, late milestones
		taken := false
		if !early.promise(epoch.DigestAt(index, sum)) || early.reach(delta, func() { taken = true }) != c.holds || taken != c.holds {
			t.Errorf("%s: a delta that came after the read index was taken: %v", name, taken)
		}
		if late.reach(delta, func() {}); late.promise(epoch.DigestAt(index, sum)) != c.holds {
			t.Errorf("%s: a read index that came after the delta should hold: %v", name, c.holds)
		}
	}
}
