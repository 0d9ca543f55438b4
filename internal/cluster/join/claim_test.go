package join

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
)

func TestAClaimFromTheOtherSideOfARollbackIsNotTakenForMet(t *testing.T) {
	const met, ahead, parted = "<nil>", "has entries that", "a rollback has parted"
	// Term 2 ends at index 10, and term 5 at 20. One entry of term 7 may not have been committed.
	history := epoch.History{Epochs: []epoch.Epoch{{First: 1, Term: 1}, {First: 5, Term: 2}, {First: 11, Term: 5}, {First: 21, Term: 7}}, Committed: 20, Last: 21}
	for last, want := range map[struct{ Index, Term uint64 }]string{
		{Index: 4, Term: 1}: met, {Index: 10, Term: 2}: met, {Index: 15, Term: 5}: met, {Index: 21, Term: 7}: met,
		{Index: 21, Term: 5}: ahead, {Index: 22, Term: 7}: ahead,
		{Index: 15, Term: 2}: parted, {Index: 40, Term: 3}: parted, {Index: 15, Term: 6}: parted,
	} {
		if got := fmt.Sprint(requireClaimsMet(NodeStatus{History: history}, []Claim{{Last: last}})); !strings.Contains(got, want) {
			t.Errorf("a claim of %+v gave %q, want %q", last, got, want)
		}
	}
}

func TestALogCoversAnotherOnlyIfItHasAllThatMayHaveCommitted(t *testing.T) {
	logOf := func(commit uint64, terms ...uint64) (h epoch.History) {
		for i, term := range terms {
			h = datadir.Extend(h, []*raftpb.Entry{{Index: new(uint64(i + 1)), Term: new(term)}})
		}
		h.Committed = commit
		return h
	}
	other := logOf(2, 1, 2, 2, 2)
	for name, c := range map[string]struct {
		own  epoch.History
		want epoch.Relation
	}{
		"the same":                       {other, epoch.Equal},
		"longer":                         {logOf(2, 1, 2, 2, 2, 2), epoch.Behind},
		"longer, in a later term":        {logOf(2, 1, 2, 2, 2, 3), epoch.Behind},
		"shorter":                        {logOf(3, 1, 2, 2), epoch.Ahead},
		"forked, and the fork committed": {logOf(3, 1, 2, 3), epoch.Behind},
		"forked, with neither committed": {logOf(2, 1, 2, 2, 3, 3), epoch.Contending},
	} {
		if got := epoch.Compare(c.own, other); got != c.want {
			t.Errorf("%s: the other is %v", name, got)
		}
	}
}
