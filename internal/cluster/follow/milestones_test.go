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
		promised := early.promise(1, epoch.DigestAt(index, sum))
		if !promised || early.reach(delta, func() { taken = true }) != c.holds || taken != c.holds {
			t.Errorf("%s: a delta that came after the read index was taken: %v", name, taken)
		}
		late.reach(delta, func() {})
		if late.promise(1, epoch.DigestAt(index, sum)) != c.holds {
			t.Errorf("%s: a read index that came after the delta should hold: %v", name, c.holds)
		}
	}
}

func TestAStandInsLateReadIndexDoesNotEndTheNextFeed(t *testing.T) {
	const standIn, upstream = 1, 2
	at := func(index uint64, kind state.DeltaKind) (d state.DeltaHead) {
		d.Index, d.Sum, d.Kind = index, 7, kind
		return d
	}
	var m milestones
	m.changeFeeder(upstream)
	if m.promise(standIn, epoch.DigestAt(11, 7)) {
		t.Error("a read may wait for an index that the feed does not owe")
	}
	m.reach(at(10, state.DeltaEndFile), func() {})
	if !m.reach(at(12, state.DeltaNext), func() {}) {
		t.Error("the feed was taken for one of another history")
	}
	m.changeFeeder(0)
	if !m.promise(standIn, epoch.DigestAt(13, 7)) {
		t.Error("the stand-in's index does not hold between two feeds")
	}
}
