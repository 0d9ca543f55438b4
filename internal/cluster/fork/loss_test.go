package fork

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func (s side) beside(linked ...uint64) side {
	s.Fellows = append([]uint64{s.Member}, linked...)
	return s
}

func (s side) learning() side {
	s.Members[0].Learner = true
	return s
}

// The majority has the entries 8 and 9 of the shared epoch, and the lone member has a new leader's there.
// Either a revert has revived those two, or the lone member's history began on disks that were reverted to before them.
var (
	shared = epoch.Epoch{First: 2, Term: 2, ID: 1, Opened: 10}
	short  = epoch.History{Epochs: []epoch.Epoch{shared, {First: 8, Term: 3, ID: 2, Opened: 20}}, Committed: 30, Last: 30}
	long   = epoch.History{Epochs: []epoch.Epoch{shared, {First: 10, Term: 3, ID: 3, Opened: 30}}, Committed: 12, Last: 12}
)

// Promises: fork-8.
func TestALoneMemberShowsALossBehindARevivedEndOfALog(t *testing.T) {
	for name, c := range map[string]struct {
		majority, lone side
		want           uint64
	}{
		"two of three were reverted":           {member(long, true, 1, 2, 3).beside(2), member(short, false, 3, 1, 2), shared.First},
		"they have since replaced the third":   {member(long, true, 4, 1, 2).beside(1, 2).without(3), member(short, false, 3, 1, 2), shared.First},
		"it joined in the lost history":        {member(long, true, 1, 2, 3).beside(2), member(short, false, 4, 1, 2).without(3), shared.First},
		"a reverted first voter":               {member(long, true, 4, 1, 5).beside(5), member(short, false, 1), 0},
		"a member that it was given":           {member(long, true, 4, 1, 5).beside(5), member(short, false, 6, 1, 7), 0},
		"a learner that it was given":          {member(long, true, 1, 4, 5).beside(4, 5), member(short, false, 6, 1).learning(), 0},
		"the same, with the right volume back": {member(long, true, 1, 4, 5).beside(4, 5), member(short, false, 6, 1), 0},
		"two of five, reverted to three":       {member(long, true, 3, 1, 2, 4, 5).beside(4, 5), member(short, false, 1, 2, 3), 0},
		"removed voters, reverted together":    {member(long, true, 1).beside().without(2, 3), member(short, false, 2, 1, 3), 0},
		"a member of a copy of the cluster":    {member(long, true, 1, 2, 3).beside(2, 3), member(short, false, 3, 1, 2), 0},
	} {
		if got := c.majority.lostIn(c.lone); got != c.want {
			t.Errorf("%s: the majority has lost entries after the epoch at %d, want %d", name, got, c.want)
		}
	}
}

// The lost history had replaced one of the two voters that were reverted.
func TestALoneMemberWithOtherVotersShowsALossBehindARevivedEndOfALog(t *testing.T) {
	var fault error
	if member(long, true, 1, 2, 3).beside(2).lostIn(member(short, false, 3, 1, 4).without(2)) == 0 {
		fault = errors.New("the reverted majority goes on")
	}
	knownbug.Fails(t, fault)
}
