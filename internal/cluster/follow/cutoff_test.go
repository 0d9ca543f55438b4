package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/health/healthtest"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
)

const farTrip = 240 * time.Millisecond

func TestDistantReplicaIsNotCutOffWhileItMoves(t *testing.T) {
	expectTimeToMove(t, func(f *Follower) { f.Routes.SetRoundTrip(farTrip) })
}

func TestReplicaThatHasJustBecomeDistantIsNotCutOffWhileItMoves(t *testing.T) {
	expectTimeToMove(t, func(f *Follower) {
		f.Network.NoteRoundTrip(peer.Address{Member: 1}, time.Millisecond)
		f.Network.NoteRoundTrip(peer.Address{Member: 1}, farTrip)
	})
}

func expectTimeToMove(t *testing.T, learn func(*Follower)) {
	synctest.Test(t, func(t *testing.T) {
		network := peer.New(peer.Options{Metrics: prometheus.NewRegistry()})
		defer network.Close()
		f := &Follower{Options: Options{Routes: route.NewTable(), Network: network, Health: healthtest.Judge(nil)}}
		learn(f)
		f.Health.HearUpstream(1, health.Summary{})
		monitor := health.NewMonitor(health.MonitorOptions{
			Judge: f.Health, Routes: f.Routes, Renewals: route.NewLane(nil), CommitTime: f.RoundTrip, MoveTime: f.MoveTime,
			Distrust: func() health.Reason { return health.Healthy }, ElectionTimeout: time.Second,
		})
		go monitor.Run(t.Context())
		if time.Sleep(upstreamSilence + 3*farTrip); monitor.Verdict().Reason == health.Partitioned {
			t.Error("it is cut off before it can have reached another upstream")
		}
		if time.Sleep(2 * farTrip); monitor.Verdict().Reason != health.Partitioned {
			t.Error("it is not cut off after a search must have failed")
		}
	})
}

// Promises: lease-5.
func TestLateAnswersOfAPausedPeerGiveACutOffReplicaNoMoreTime(t *testing.T) {
	const near = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		network, paused := peer.New(peer.Options{Metrics: prometheus.NewRegistry()}), peer.Address{URL: "paused", Member: 1}
		defer network.Close()
		f := &Follower{Options: Options{Routes: route.NewTable(), Network: network}}
		network.NoteRoundTrip(paused, near)
		usual := f.MoveTime()
		time.Sleep(2 * time.Second)
		for _, waited := range []time.Duration{1500, 1250, 1000, 750} {
			network.NoteRoundTrip(paused, waited*time.Millisecond)
		}
		if got := f.MoveTime(); got != usual {
			t.Errorf("after the pause a move may take %v, want %v as before", got, usual)
		}
	})
}

// Promises: lease-5.
func TestLastWordOfLateVotersDoesNotExcuseACutOffReplicaForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var voters health.Summary
		voters.Late[health.LateRenewals] = health.AtMost
		judge, routes := healthtest.Judge(func() uint64 { return 1 }), route.NewTable()
		judge.HearUpstream(1, voters)
		judge.Review(health.Situation{InTouch: true})
		monitor := health.NewMonitor(health.MonitorOptions{
			Judge: judge, Routes: routes, Renewals: route.NewLane(nil), CommitTime: routes.RoundTrip, MoveTime: func() time.Duration { return upstreamSilence },
			Distrust: func() health.Reason { return health.Healthy }, ElectionTimeout: time.Second,
		})
		go monitor.Run(t.Context())
		if time.Sleep(time.Second); monitor.Verdict().Reason == health.Partitioned {
			t.Error("it sends its holders to voters that were late just now")
		}
		if time.Sleep(600 * time.Millisecond); monitor.Verdict().Reason != health.Partitioned {
			t.Error("it keeps its holders on old news")
		}
		routes.Set(route.Route{Leader: 1, Upstream: peer.Address{URL: "stand-in", Member: 1}})
		if time.Sleep(time.Second); !monitor.Verdict().SlowElsewhere {
			t.Error("with a way to the late voters, it has no patience for them")
		}
	})
}
