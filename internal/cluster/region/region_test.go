package region

import (
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// membersOf has one member for each letter. A capital is a learner that wants a vote.
func membersOf(letters string) (members []state.Member) {
	for _, letter := range letters {
		name := strings.ToLower(string(letter))
		learner := name != string(letter)
		members = append(members, state.Member{ID: uint64(name[0]), Name: name, PeerURLs: []string{"http://" + name + ":2380"}, Learner: learner, WantsVote: learner})
	}
	return members
}

func TestMovesOfASwitch(t *testing.T) {
	for _, c := range []struct {
		members, unfit string
		leader         rune
		overdue        bool
		want           move
		replica        string
	}{
		{"abc", "", 'a', false, moveAdd, "x"},
		{"abcX", "", 'a', false, moveWait, ""},
		{"abcX", "x", 'a', true, moveAdd, "y"},
		{"abcXY", "xy", 'a', true, moveWait, ""},
		{"abcxY", "y", 'a', true, moveAdd, "z"},
		{"cxyz", "", 'x', false, moveRetire, "c"},
		{"abcxYZ", "yz", 'a', true, moveWait, ""},
		{"abcxyz", "yz", 'x', true, moveWait, ""},
		{"abcXyz", "x", 'a', true, moveLead, "y"},
		{"abcxyz", "", 'z', false, moveRetire, "a"},
		{"abcxyz", "c", 'z', false, moveRetire, "c"},
		{"cxyz", "", 'c', false, moveLead, "x"},
		{"xyz", "", 'x', false, moveFinish, ""},
	} {
		fit := func(id uint64) bool { return !strings.ContainsRune(c.unfit, rune(id)) }
		got, m := position{state.Region{Replicas: membersOf("xyz")}, membersOf(c.members), uint64(c.leader), fit, c.overdue, func() bool { return false }}.next()
		if got != c.want || m.Name != c.replica {
			t.Errorf("%+v: got %s %q", c, got, m.Name)
		}
	}
}

func TestOnlyTheLastFitOldVoterWaitsForAnotherToReopen(t *testing.T) {
	for _, c := range []struct {
		members, unfit string
		want           move
	}{{"bcxyz", "", moveRetire}, {"cxyz", "", moveWait}, {"cxyz", "c", moveRetire}, {"xyz", "", moveFinish}} {
		fit := func(id uint64) bool { return !strings.ContainsRune(c.unfit, rune(id)) }
		p := position{state.Region{Replicas: membersOf("xyz")}, membersOf(c.members), 'x', fit, false, func() bool { return true }}
		if got, _ := p.next(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestOfTwoClustersAtMostOneYieldsAndNoClockDecides(t *testing.T) {
	after := func(cluster uint64, takeovers ...state.Takeover) card {
		return card{Cluster: cluster, Regions: state.Regions{Takeovers: takeovers}}
	}
	kinTo := func(own, other card) kin {
		return kinOf(other, datadir.Identity{Cluster: own.Cluster, Regions: own.Regions})
	}
	west, east, back := state.Takeover{Cluster: 1, Region: "west", At: 10}, state.Takeover{Cluster: 1, Region: "east", At: 20}, state.Takeover{Cluster: 2, Region: "east", At: 5}
	failed := state.Takeover{Cluster: 1, Region: "west", At: 15}
	for name, c := range map[string]struct {
		own, other    card
		want, reverse kin
	}{
		"its successor":                  {after(1), after(2, west), successor, unrelated},
		"that one's, whatever the clock": {after(1), after(3, west, back), successor, unrelated},
		"after a takeover of its own":    {after(2, west), after(3, west, back), successor, unrelated},
		"another order to its region":    {after(4, failed), after(3, west, back), successor, unrelated},
		"the other region":               {after(2, west), after(3, east), rival, rival},
		"the other region's successor":   {after(4, east), after(3, west, back), rival, rival},
		"a restore":                      {after(1), after(2), unrelated, unrelated},
		"a restore of itself":            {after(2, west), after(3, west), unrelated, unrelated},
		"another's successor":            {after(9), after(2, west), unrelated, unrelated},
		"a founding that may fail":       {after(1), after(0, west), unrelated, unrelated},
	} {
		if got, reverse := kinTo(c.own, c.other), kinTo(c.other, c.own); got != c.want || reverse != c.reverse {
			t.Errorf("%s: the kin is %v, and the other way %v", name, got, reverse)
		}
	}
}

func TestNobodyYieldsToAMinorityOfFounders(t *testing.T) {
	founder := card{Cluster: 2, Applied: 1, Regions: state.Regions{Primary: state.Region{Replicas: membersOf("xyz")}}}
	if established(founder, []card{founder, {Cluster: 2}, {Cluster: 2}}) {
		t.Error("a founding counts with one file")
	}
	if established(founder, []card{founder, {Cluster: 1, Applied: 1}, {}}) || !established(founder, []card{founder, founder}) {
		t.Error("a founding counts with other than a majority")
	}
}

func TestStandbyIsNotReadyWhileAVoterWouldMissItsPromotion(t *testing.T) {
	for problem, voter := range map[string]card{
		"":                         {Region: "east", Working: true, ReachesStandby: true},
		"cannot reach the standby": {Region: "east", Working: true},
		"lacks --region east":      {Working: true, ReachesStandby: true},
	} {
		report := Report{
			Regions:  state.Regions{Primary: state.Region{Name: "east", Replicas: membersOf("a")}},
			Replicas: []Replica{{Region: "east", Role: Voter, Current: true, Problem: voter.problemIn("east")}},
		}
		if report.Replicas[0].Problem != problem || report.Ready() != (problem == "") {
			t.Errorf("%q: the report is %+v, and ready: %v", problem, report, report.Ready())
		}
	}
}
