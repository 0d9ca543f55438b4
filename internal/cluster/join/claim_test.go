package join

import (
	"fmt"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/storage/raftlog"
)

func TestAClaimFromTheOtherSideOfARollbackIsNotTakenForMet(t *testing.T) {
	const met, ahead, parted = "<nil>", "has entries that", "a rollback has parted"
	// Term 2 ends at index 10, and term 5 at 20. One entry of term 7 may not have been committed.
	outline := &raftlog.Outline{
		Committed: raftlog.Position{Index: 20, Term: 5}, Ends: []raftlog.Position{{Index: 21, Term: 7}},
		Landmarks: []raftlog.Position{{Index: 10, Term: 2}, {Index: 11, Term: 5}},
	}
	for last, want := range map[raftlog.Position]string{
		{Index: 4, Term: 1}: met, {Index: 10, Term: 2}: met, {Index: 15, Term: 5}: met, {Index: 21, Term: 7}: met,
		{Index: 21, Term: 5}: ahead, {Index: 22, Term: 7}: ahead,
		{Index: 15, Term: 2}: parted, {Index: 40, Term: 3}: parted, {Index: 15, Term: 6}: parted,
	} {
		founder := Standing{Outline: outline, Claim: &Claim{Last: last}}
		if got := fmt.Sprint(requireClaimsMet(founder, []Standing{founder})); !strings.Contains(got, want) {
			t.Errorf("a claim of %+v gave %q, want %q", last, got, want)
		}
	}
}
