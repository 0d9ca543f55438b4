//go:build external

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/compat"
)

// Go's client would log in for another stream, and wait at the silent endpoint while its lease ran out.
func TestHoldersWithTokensFromBeforeAnUpgradeOutliveAnotherEndpointsSilence(t *testing.T) {
	const ttl = 7
	m := startReleased(t, 3)
	first, silent := m.Node(0), m.Node(1)
	m.roll(m.current, first, silent)
	m.lead(first)
	m.admitHolders(first)
	holders := make([]*holder, 2)
	for i := range holders {
		h := m.holderAt(first, "holder")
		h.hold(1, ttl)
		answers, err := h.KeepAlive(t.Context(), h.leases[0])
		m.must(err)
		<-answers // so its stream is open, at the first endpoint
		h.SetEndpoints(first.ClientURL, silent.ClientURL)
		holders[i] = h
	}
	m.roll(m.current, m.Node(2))
	m.awaitMetric(first, clusterVersion, float64(compat.Newest))
	silent.Pause()
	time.Sleep(2 * ttl * time.Second)
	silent.Resume()
	for _, h := range holders {
		h.keeps(0)
	}
}
