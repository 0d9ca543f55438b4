//go:build external

package scenarios

import (
	"context"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

// Promises: access-5.
func TestTokensLastThroughARollingUpgrade(t *testing.T) {
	m := startReleased(t, 3, "--corrupt-check-time=1s")
	reader := m.addReader()
	m.enableRootLogin(m.Node(0))
	var tokens []context.Context
	loginEverywhere := func() {
		for _, n := range m.Nodes() {
			tokens = append(tokens, m.rootToken(n))
		}
		for _, token := range tokens {
			m.expectToken(token, nil, m.Nodes()...)
		}
	}
	for _, n := range append([]*node{reader}, m.Voters()...) {
		loginEverywhere()
		m.roll(m.current, n)
	}
	for _, n := range m.Nodes() {
		m.awaitMetric(n, clusterVersion, float64(compat.Newest))
	}
	loginEverywhere()
	m.awaitMetric(m.Node(0), "swapline_audits_total", m.metric(m.Node(0), "swapline_audits_total")+2)
	for _, n := range m.Nodes() {
		if strings.Contains(n.Log(), "cannot be trusted") {
			t.Errorf("%s set its disk aside", n.Name)
		}
	}
}
