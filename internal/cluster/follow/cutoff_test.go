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
