package raftnode

import "testing"

func TestNodeHearsItselfOnlyAsOneOfTheVoters(t *testing.T) {
	r := newRig(t)
	if !r.inlets.heardAt(r.id).IsZero() || !r.inlets.majorityHeardAt([]uint64{r.id, r.id + 1}).IsZero() {
		t.Error("a node with no link has heard its leader, or a majority of two")
	}
	if r.inlets.majorityHeardAt([]uint64{r.id}).IsZero() {
		t.Error("a sole voter has heard no majority")
	}
}
