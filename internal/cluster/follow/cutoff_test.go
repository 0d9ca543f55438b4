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
