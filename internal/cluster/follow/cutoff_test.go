package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
)

const farTrip = 240 * time.Millisecond

func TestDistantReplicaIsNotCutOffWhileItMoves(t *testing.T) {
	expectTimeToMove(t, func(f *Follower) { f.Routes.SetDistance(farTrip) })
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
		f := &Follower{Options: Options{Routes: route.NewTable(), Network: network, Health: health.New(health.Options{Metrics: prometheus.NewRegistry()})}}
		learn(f)
		f.Health.HearUpstream(1, health.Summary{})
		if time.Sleep(upstreamSilence + 3*farTrip); f.CutOff() {
			t.Error("it is cut off before it can have reached another upstream")
		}
		if time.Sleep(2 * farTrip); !f.CutOff() {
			t.Error("it is not cut off after a search must have failed")
		}
	})
}
