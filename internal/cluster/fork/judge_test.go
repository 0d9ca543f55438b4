package fork

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
)

// These histories part at index 10. Members up to 3 joined before that, and the others after it.
var (
	elder, younger = branch(2, 72, 200), branch(2, 99, 300)
	// undated and alsoUndated are from before the fourth version.
	undated, alsoUndated = branch(1_000_007, 0, 0), branch(1_000_008, 0, 0)
)

func branch(term, id uint64, opened int64) epoch.History {
	return epoch.History{Epochs: []epoch.Epoch{{First: 1, Term: 1}, {First: 10, Term: term, ID: id, Opened: opened}}, Committed: 30, Last: 30}
}

// member returns the side of the first of these voters.
func member(h epoch.History, working bool, voters ...uint64) side {
	s := side{Member: voters[0], Since: 1, History: h, Working: working}
	if s.Member > 3 {
		s.Since = 20
	}
	for _, id := range voters {
		s.Members = append(s.Members, state.Member{ID: id})
	}
	return s
}

func (s side) without(removed ...uint64) side {
	s.Former = state.Former{Since: 1, Through: 30, IDs: removed}
	return s
}

func TestJudge(t *testing.T) {
	for name, c := range map[string]struct {
		a, b side
		want [2]outcome
	}{
		"two majorities":                         {member(elder, true, 4, 1, 5), member(younger, true, 1, 6, 7), [2]outcome{stay, giveWay}},
		"the right volume is back":               {member(elder, true, 1, 4, 5), member(younger, true, 6, 1, 7), [2]outcome{stay, giveWay}},
		"it is back, and cut off from its peers": {member(elder, false, 1, 4, 5), member(younger, true, 6, 1, 7), [2]outcome{stay, stay}},
		"a reverted voter has forgotten a peer":  {member(elder, false, 4, 1), member(younger, true, 1), [2]outcome{stay, giveWay}},
		"a lone member of the false history":     {member(elder, true, 1), member(younger, false, 6, 1), [2]outcome{stay, giveWay}},
		"a witness of lost writes":               {member(elder, false, 3, 1, 2), member(younger, true, 1, 2, 3), [2]outcome{giveWay, stay}},
		"one whose own side may yet work":        {member(elder, false, 3, 1, 2, 4, 5), member(younger, true, 1, 2, 3), [2]outcome{stay, stay}},
		"nobody has a leader":                    {member(elder, false, 3, 1, 2), member(younger, false, 1, 2, 3), [2]outcome{stay, stay}},
		"removed voters, reverted together":      {member(elder, true, 1).without(2, 3), member(younger, true, 2, 1, 3), [2]outcome{stay, giveWay}},
		"removed only by the false history":      {member(elder, true, 3, 1, 2, 4, 5), member(younger, true, 1, 2).without(3), [2]outcome{stay, giveWay}},
		"revived: the voters have moved":         {member(short, true, 3, 4, 5).without(1, 2), member(long, true, 1, 2, 3), [2]outcome{standOff, standOff}},
		"revived: they have grown":               {member(short, true, 4, 1, 2, 3, 5), member(long, true, 1, 2, 3), [2]outcome{standOff, standOff}},
		"revived: they are electing":             {member(short, false, 3, 4, 5).without(1, 2), member(long, true, 1, 2, 3), [2]outcome{stay, stay}},
		"late leader: a reverted first voter":    {member(long, true, 1, 4, 5), member(short, true, 6, 1, 7), [2]outcome{stay, giveWay}},
		"late leader: removed voters":            {member(long, true, 1).without(2, 3), member(short, true, 2, 1, 3), [2]outcome{stay, giveWay}},
		"undated: two majorities":                {member(undated, true, 4, 1, 5), member(alsoUndated, true, 1, 6, 7), [2]outcome{standOff, standOff}},
		"undated: a stranger with no majority":   {member(undated, true, 1, 4, 5), member(alsoUndated, false, 6, 1, 7), [2]outcome{stay, stay}},
		"undated: a sole voter":                  {member(undated, true, 4, 1, 5), member(alsoUndated, true, 1), [2]outcome{stay, giveWay}},
		"undated: a witness":                     {member(undated, false, 3, 1, 2), member(alsoUndated, true, 1, 2, 3), [2]outcome{giveWay, stay}},
		"undated: removed voters":                {member(undated, true, 1).without(2, 3), member(alsoUndated, true, 2, 1, 3), [2]outcome{stay, giveWay}},
	} {
		if got := [2]outcome{judge(c.a, c.b), judge(c.b, c.a)}; got != c.want || !c.a.forksFrom(c.b) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheOriginalMajorityOutlastsARevivedLogWithANewVoter(t *testing.T) {
	var fault error
	if judge(member(short, true, 3, 4, 5).without(1, 2), member(long, true, 1, 2, 3, 6)) == giveWay {
		fault = errors.New("the original majority gives way")
	}
	knownbug.Fails(t, fault)
}

func TestNeverDoBothGiveWayOrTwoMajoritiesGoOn(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	draw := func(histories ...epoch.History) side {
		ids := []uint64{1, 2, 3, 4, 5, 6}
		r.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		voters := 1 + r.IntN(5)
		s := member(histories[r.IntN(2)].Since(r.Uint64N(12)), r.IntN(2) == 0, ids[:voters]...)
		if r.IntN(2) == 0 {
			return s.without(ids[voters : voters+r.IntN(2)]...)
		}
		return s
	}
	for i := range 40_000 {
		a, b := draw(elder, undated), draw(younger, alsoUndated)
		if i >= 20_000 {
			a, b = draw(long, long), draw(short, short)
		}
		allowed := [][2]outcome{{stay, giveWay}, {giveWay, stay}, {stay, stay}}
		if a.Working && b.Working {
			allowed[2] = [2]outcome{standOff, standOff}
		}
		if got := [2]outcome{judge(a, b), judge(b, a)}; !slices.Contains(allowed, got) {
			t.Fatalf("got %v for\n%+v\n%+v", got, a, b)
		}
	}
}

func TestAMemberThatLeftNoTraceShowsAForkOlderThanTheEpochs(t *testing.T) {
	own, peer := member(epoch.Entry(5000, 3000, 7), true, 1), member(elder, false, 4, 1)
	if !own.without().forksFrom(peer) || own.without(4).forksFrom(peer) || own.forksFrom(peer) {
		t.Error("only a record that covers the peer's joining, and lacks the peer, shows a fork")
	}
}
