package state

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// An outageNode is the state of three voters, whose wall clocks were compared at the start.
type outageNode struct{ *node }

func newOutageNode(t testing.TB) outageNode {
	n := outageNode{withAlice(newNode(t))}
	n.refound(8, 3)
	for member := range uint64(3) {
		n.report(auth.ClockReading{Member: member + 1, Wall: loginTime})
	}
	return n
}

const (
	outage = 3 * time.Hour
	// quarter is how far a replica that ran through the outage has carried the token clock.
	quarter = 15 * time.Minute
)

func (n outageNode) returns(member uint64, after time.Duration) {
	n.report(auth.ClockReading{Member: member, Wall: loginTime.Add(outage + after), Restarted: true})
}

func (n outageNode) survivorReports(after time.Duration, used ...string) {
	n.report(auth.ClockReading{Member: 1, Now: quarter + after, Wall: loginTime.Add(outage + after)}, used...)
}

func (n outageNode) hearingEnds() { n.report(auth.ClockReading{Heard: true}) }

// Promises: access-5.
func TestVoterThatReturnsLateEndsNoToken(t *testing.T) {
	n := newOutageNode(t)
	n.returns(2, 0)
	n.survivorReports(0)
	token := n.login("alice").Token
	n.survivorReports(time.Minute, token)
	n.returns(3, time.Minute)
	n.hearingEnds()
	n.expectToken(token, nil)
	n.survivorReports(time.Minute + time.Hour)
	n.expectToken(token, invalid)
}

// While a voter's own vote stands, it holds tokens back after each of its starts.
func TestOrdinaryRestartsKeepNoLoneVoteStanding(t *testing.T) {
	n := newOutageNode(t)
	n.returns(2, 0)
	for now := time.Second; now < 2*auth.VoteWait; now += time.Second {
		n.report(auth.ClockReading{Member: 3, Now: now, Wall: loginTime.Add(now), Restarted: true})
		n.report(auth.ClockReading{Member: 1, Now: now, Wall: loginTime.Add(now)})
	}
	got := read(n.node, func(r backend.Reader) (auth.TokenTime, error) { return ReadTokenTime(r, 2, loginTime) })
	if !got.Compared || got.Vote > got.Now {
		t.Errorf("the vote has not lapsed: %+v", got)
	}
}

func TestOutageThatAMajorityShowsEndsOnlyTokensUnusedSince(t *testing.T) {
	for name, resume := range map[string]func(n outageNode, busy string){
		"a vote comes first":     func(n outageNode, busy string) { n.returns(2, 0); n.report(auth.ClockReading{Member: 99}, busy) },
		"a majority comes first": func(n outageNode, busy string) { n.returns(2, 0); n.returns(3, 0); n.survivorReports(0, busy) },
		"a tick outruns the votes": func(n outageNode, busy string) {
			n.returns(2, 0)
			n.returns(3, 0)
			n.report(auth.ClockReading{Member: 99, Now: time.Minute}, busy)
		},
		"the survivor comes first": func(n outageNode, busy string) { n.survivorReports(0, busy); n.returns(2, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newOutageNode(t)
			busy, idle := n.login("alice").Token, n.login("alice").Token
			resume(n, busy)
			fresh := n.login("alice").Token
			n.returns(3, 0)
			n.hearingEnds()
			n.expectToken(idle, invalid)
			for _, step := range []struct {
				after time.Duration
				want  error
			}{{59 * time.Minute, nil}, {61 * time.Minute, invalid}} {
				n.report(auth.ClockReading{Now: outage + step.after})
				n.expectToken(busy, step.want)
				n.expectToken(fresh, step.want)
			}
		})
	}
}

func TestOldVoteOfAWrongClockSparesNoTokenFromALaterOutage(t *testing.T) {
	n := newOutageNode(t)
	n.returns(2, 100*time.Hour)
	n.report(auth.ClockReading{Member: 1, Now: time.Minute, Wall: loginTime.Add(time.Minute)})
	token := n.login("alice").Token
	n.returns(1, 0)
	n.returns(3, 0)
	n.hearingEnds()
	n.expectToken(token, invalid)
}

// A read replica that has just started must hold tokens back too, or showing it an idle one would revive that.
func TestReplicaWithoutAVoteLearnsOfAnOutageThatAwaitsItsHearing(t *testing.T) {
	n := newOutageNode(t)
	n.returns(2, 0)
	n.returns(3, 0)
	result := n.applyCommand(ExtendSessions(auth.ClockReading{Member: 99, Restarted: true, TTL: time.Hour}, nil), true)
	same(t, "lead", VoteLead(result).Round(time.Second), outage)
}

func TestOutagesOnBothSidesOfAnUnfinishedHearingAddUp(t *testing.T) {
	n := newOutageNode(t)
	token := n.login("alice").Token
	for _, stopped := range []time.Duration{25 * time.Minute, 50 * time.Minute} {
		for member := range uint64(3) {
			n.returns(member+1, stopped-outage)
		}
	}
	n.hearingEnds()
	n.expectToken(token, nil)
	same(t, "the clock", read(n.node, func(r backend.Reader) (auth.TokenTime, error) { return ReadTokenTime(r, 1, loginTime) }).Now.Round(time.Minute), 50*time.Minute)
}

// BenchmarkEndOfAnOutage times the one entry that passes over every session, of which a tenth have been used since.
func BenchmarkEndOfAnOutage(b *testing.B) {
	const sessions = 250_000
	for b.Loop() {
		b.StopTimer()
		n := newOutageNode(b)
		var tokens []string
		for range sessions {
			login, token := OpenSession(auth.ClockReading{TTL: time.Hour}, "", "", time.Hour)
			tokens = append(tokens, token(n.applyCommand(login, false).Index))
		}
		n.returns(2, 0)
		n.returns(3, 0)
		n.survivorReports(0, tokens[:sessions/10]...)
		n.flush()
		b.StartTimer()
		n.hearingEnds()
	}
}
