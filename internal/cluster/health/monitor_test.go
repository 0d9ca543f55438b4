package health

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
)

// always is a time of last hearing that never grows old.
var always = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

// watched is member 5 of five, with a monitor. Member 1 leads.
type watched struct {
	*member
	*Monitor
	world  *world
	routes *route.Table
	lane   *route.Lane
}

func watch(t *testing.T, story func(watched)) {
	play(t, 5, func(w *world) {
		m := watched{member: w.members[4], world: w, routes: route.NewTable(), lane: route.NewLane(func() time.Duration { return 3 * tick })}
		m.routes.Set(route.Route{Leader: 1, Upstream: peer.Address{URL: "url", Member: 1}})
		m.Monitor = NewMonitor(MonitorOptions{
			Judge: m.Judge, Routes: m.routes, Renewals: m.lane, ElectionTimeout: time.Second,
			CommitTime: func() time.Duration { return 0 }, Distrust: func() Reason { return Healthy },
		})
		go m.Run(w.t.Context())
		synctest.Wait()
		story(m)
	})
}

// live has the member hear the first so many others, who say whether they are in touch.
func (m watched) live(d time.Duration, s Situation, heard int, inTouch bool) {
	s.Self, s.Voters = m.id, m.world.voters
	for range d / tick {
		for _, other := range m.world.members[:heard] {
			m.Hear(peer.Address{Member: other.id}, 0, Report{Vitals: Vitals{Measured: true, InTouch: inTouch}})
		}
		m.Review(s)
		time.Sleep(tick)
	}
}

// renewInVain starts a renewal that nobody answers.
func (m watched) renewInVain() {
	ctx := m.world.t.Context()
	never := func(ctx context.Context, _ peer.Address) (int, error) { <-ctx.Done(); return 0, ctx.Err() }
	here := func(ctx context.Context) (int, error) { return never(ctx, peer.Address{}) }
	go func() {
		_, _ = route.Ask(ctx, route.Forwarder{Routes: m.routes, Life: ctx}, route.Query[int]{Lane: m.lane, There: never, Here: here})
	}()
}

func (m watched) expect(when string, want Reason) {
	m.world.t.Helper()
	if got := m.Verdict().Reason; got != want {
		m.world.t.Errorf("%s: the member is %v, want %v", when, got, want)
	}
}

func TestMemberIsCutOffOnlyIfItHearsNoMajority(t *testing.T) {
	for heard, want := range []Reason{Partitioned, Partitioned, Searching} {
		watch(t, func(m watched) {
			m.live(8*tick, Situation{}, heard, false)
			m.expect(fmt.Sprint("with no leader, and others heard: ", heard), want)
		})
	}
}

func TestBytesOnTheLinksCountAsHearingAMajority(t *testing.T) {
	watch(t, func(m watched) {
		m.live(8*tick, Situation{MajorityHeard: always}, 0, false)
		m.expect("while long messages arrive", Searching)
	})
}

func TestFollowerIsCutOffWithItsLeader(t *testing.T) {
	watch(t, func(m watched) {
		before := m.Verdict()
		m.live(5*tick, Situation{InTouch: true, LeaderHeard: always}, 1, false)
		<-before.Changed
		m.expect("under a leader with no majority", Partitioned)
		m.live(tick, Situation{InTouch: true, LeaderHeard: always}, 1, true)
		m.expect("once that has one again", Healthy)
	})
}

func TestMemberThatNobodyAnswersIsCutOffOnlyOnceTheClusterServes(t *testing.T) {
	watch(t, func(m watched) {
		m.renewInVain()
		m.live(20*tick, Situation{MajorityHeard: always}, 4, false)
		m.expect("in an election", Searching)
		led := Situation{InTouch: true, LeaderHeard: always, MajorityHeard: always}
		m.live(2*tick, led, 4, true)
		m.expect("just after it", Healthy)
		m.live(3*tick, led, 4, true)
		m.expect("later", Partitioned)
	})
}

func TestAnElectionIsRememberedOnceTheLeaderIsBack(t *testing.T) {
	watch(t, func(m watched) {
		const readAge = 440 * time.Millisecond
		led := Situation{InTouch: true, LeaderHeard: always, MajorityHeard: always}
		m.live(8*tick, Situation{MajorityHeard: always}, 4, false)
		m.live(tick, led, 4, true)
		m.expect("after the election", Healthy)
		if !m.ElectingWithin(readAge) {
			t.Error("a read that began in the election is not known to have met it")
		}
		m.live(5*tick, led, 4, true)
		m.live(8*tick, Situation{}, 0, false)
		if m.ElectingWithin(readAge) {
			t.Error("a read at a member that is cut off is taken to have met an election")
		}
	})
}

func TestOpenStreamsWaitLongerForALeaderThanNewCalls(t *testing.T) {
	watch(t, func(m watched) {
		m.routes.Set(route.Route{})
		for _, want := range [][2]Action{{Wait, Wait}, {Redirect, Wait}, {Redirect, Wait}, {Redirect, Redirect}} {
			m.live(9*tick, Situation{}, 0, false)
			if got := [2]Action{m.Verdict().ForCall(NeedsLeader), m.Verdict().ForStream(NeedsLeader)}; got != want {
				t.Errorf("after %v without a leader, a call and a stream get %v, want %v", m.routes.LeaderlessFor(), got, want)
			}
		}
	})
}

func TestLeaderThatHasNotHeardOfItsSuccessorIsCutOff(t *testing.T) {
	watch(t, func(m watched) {
		m.routes.Set(route.Route{Leader: m.id, Leading: true})
		m.renewInVain()
		m.live(9*tick, Situation{MajorityHeard: always}, 4, true)
		m.expect("while its peers follow another", Partitioned)
	})
}

func TestNobodyIsSentAwayWhileNoOtherReplicaIsBetter(t *testing.T) {
	watch(t, func(m watched) {
		m.HearNoLeader()
		m.live(10*tick, Situation{}, 0, false)
		m.expect("while most voters are known to have no leader", Searching)
		m.live(10*tick, Situation{}, 0, false)
		m.expect("once that news is old", Partitioned)
	})
}

func TestAStartingMemberIsNotCutOffWhileItWaitsForAnAbsentVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		judge := New(Options{Interval: tick, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
		m := NewMonitor(MonitorOptions{
			Judge: judge, Routes: route.NewTable(), Renewals: route.NewLane(nil), ElectionTimeout: time.Second,
			CommitTime: func() time.Duration { return 0 }, Distrust: func() Reason { return Healthy },
		})
		go m.Run(t.Context())
		time.Sleep(5 * tick)
		early := m.Verdict().Reason
		time.Sleep(2 * tick)
		if late := m.Verdict().Reason; early != Searching || late != Partitioned {
			t.Errorf("it is %v, and later %v", early, late)
		}
	})
}
