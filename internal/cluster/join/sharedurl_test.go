package join

import (
	"maps"
	"slices"
	"testing"
)

func TestAnAnswerHidesNoLongerClaimOfAnotherReplicaAtItsURL(t *testing.T) {
	const url = "http://localhost:2380"
	caller, listed := Claim{Replica: "caller"}, Claim{Replica: "listed"}
	caller.Last.Index, listed.Last.Index = 20, 10
	var c claims
	c.hearCall(url, caller)
	c.hear(url, listed)
	heard, _ := c.all()
	kept := slices.ContainsFunc(slices.Collect(maps.Values(heard)), func(c Claim) bool { return c.Last == caller.Last })
	if !kept || heard[url].Replica != listed.Replica {
		t.Errorf("the claims are %+v", heard)
	}
}
