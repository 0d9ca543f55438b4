package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
)

func TestDistantReplicaIsNotCutOffWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 240 * time.Millisecond
		f := &Follower{Options: Options{Routes: route.NewTable(), Health: health.New(health.Options{Metrics: prometheus.NewRegistry()})}}
		f.Routes.SetDistance(roundTrip)
		f.Health.HearUpstream(1, health.Summary{})
		if time.Sleep(upstreamSilence + 3*roundTrip); f.CutOff() {
			t.Error("it is cut off before it can have reached another upstream")
		}
		if time.Sleep(2 * roundTrip); !f.CutOff() {
			t.Error("it is not cut off after a search must have failed")
		}
	})
}
