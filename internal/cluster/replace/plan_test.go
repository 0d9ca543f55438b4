package replace

import (
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

const after = time.Minute

// The members of the situations below.
const (
	first = iota
	second
	third
	newcomer
)

func sound(id uint64, name string) member {
	listed := state.Member{ID: id, Name: name, Zone: name, Claim: id}
	return member{Standing: raftnode.Standing{Member: listed, Heard: true, Proven: true, Fit: true, CaughtUp: true}}
}

func (m *member) lose() { *m = member{Standing: raftnode.Standing{Member: m.Member}, silent: after} }

// thirdIsLost has three voters in zones of their own.
func thirdIsLost() situation {
	s := situation{members: []member{sound(1, "a"), sound(2, "b"), sound(3, "c")}}
	s.members[third].lose()
	return s
}

func (s *situation) addLearner(replaces uint64) *member {
	m := sound(4, "d")
	m.Learner, m.WantsVote, m.Replaces = true, true, replaces
	s.members = append(s.members, m)
	return &s.members[newcomer]
}

// Promises: replace-3.
func TestASpareActsOnlyIfNothingSpeaksAgainstIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*situation, *offer)
		want   spareState
		why    string
	}{
		"nothing does":      {func(*situation, *offer) {}, spareChosen, `"c"`},
		"nobody is lost":    {func(s *situation, _ *offer) { s.members[third] = sound(3, "c") }, spareReady, ""},
		"too early":         {func(s *situation, _ *offer) { s.members[third].silent-- }, spareWaiting, "1m0s"},
		"a dispute":         {func(s *situation, _ *offer) { s.obstacle = "states differ" }, spareBlocked, "states differ"},
		"an unproven voter": {func(s *situation, _ *offer) { s.members[second].Proven = false }, spareBlocked, "proven"},
		"a drain":           {func(s *situation, _ *offer) { s.members[second].Fit = false }, spareBlocked, "draining"},
		"a zone's majority": {func(_ *situation, o *offer) { o.Zone = "a" }, spareBlocked, "half the voters"},
		"a new zone":        {func(_ *situation, o *offer) { o.Zone = "new" }, spareChosen, ""},
		"another region":    {func(_ *situation, o *offer) { o.Region = "west" }, spareBlocked, "--region"},
		"a member's name":   {func(_ *situation, o *offer) { o.Name = "c" }, spareBlocked, "same name"},
		"it is behind":      {func(_ *situation, o *offer) { o.Current = false }, spareBlocked, "caught up"},
		"another heir":      {func(s *situation, _ *offer) { s.addLearner(3) }, spareBlocked, "is taking"},
		"a lost heir":       {func(s *situation, _ *offer) { s.addLearner(3).lose() }, spareChosen, ""},
		"another's heir":    {func(s *situation, _ *offer) { s.addLearner(1).lose() }, spareBlocked, "is taking"},
		"a learner":         {func(s *situation, _ *offer) { s.addLearner(0) }, spareBlocked, "becoming a voter"},
		"an added member":   {func(s *situation, _ *offer) { s.addLearner(0).Claim = 0 }, spareBlocked, "yet to start"},
	} {
		now := thirdIsLost()
		spare := offer{candidate: candidate{Member: state.Member{Name: "spare", Zone: "c"}, Current: true}, After: after}
		c.change(&now, &spare)
		_, chosen := now.choose([]offer{spare})
		got := now.judge(spare)
		if got.State != c.want || !strings.Contains(got.Why, c.why) || chosen != (c.want == spareChosen) {
			t.Errorf("%s: the verdict is %v, and chosen is %v; want %s with %q", name, got, chosen, c.want, c.why)
		}
	}
}

func TestTheOldMemberLeavesOnlyOnceItsHeirAndTheOthersAreReady(t *testing.T) {
	revive := func(s *situation) { s.members[third] = sound(3, "c") }
	for name, c := range map[string]struct {
		change func(s *situation, heir *member)
		want   action
	}{
		"all are ready":             {func(*situation, *member) {}, removeOld},
		"the heir is behind":        {func(_ *situation, heir *member) { heir.CaughtUp = false }, noAction},
		"the heir is unproven":      {func(_ *situation, heir *member) { heir.Proven = false }, noAction},
		"a voter is unproven":       {func(s *situation, _ *member) { s.members[first].Proven = false }, noAction},
		"a voter is draining":       {func(s *situation, _ *member) { s.members[first].Fit = false }, noAction},
		"a conflict":                {func(s *situation, _ *member) { s.obstacle = "a conflict" }, noAction},
		"the old voter works":       {func(s *situation, _ *member) { revive(s) }, promoteHeir},
		"both vote":                 {func(s *situation, heir *member) { revive(s); heir.Learner = false }, removeOld},
		"it returns beside a spare": {func(s *situation, heir *member) { revive(s); heir.Spare = true }, callOff},
	} {
		now := thirdIsLost()
		c.change(&now, now.addLearner(3))
		if got, waitsFor := now.next(); got != c.want || (got == noAction) != (waitsFor != "") {
			t.Errorf("%s: the step is %q, waiting for %q; want %q", name, got, waitsFor, c.want)
		}
	}
}

func TestOnlyTheHeirItselfIsNotChosenAgain(t *testing.T) {
	for url, want := range map[string]bool{"http://d:2380": false, "http://rebuilt:2380": true} {
		now := thirdIsLost()
		heir := now.addLearner(3)
		heir.PeerURLs = []string{"http://d:2380"}
		heir.lose()
		self := state.Member{Name: heir.Name, Zone: "c", PeerURLs: []string{url}}
		_, chosen := now.choose([]offer{{candidate: candidate{Member: self, Current: true}, After: after}})
		if chosen != want {
			t.Errorf("a spare with the heir's name at %s is chosen: %v", url, chosen)
		}
	}
}
