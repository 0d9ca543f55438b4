//go:build external

package scenarios

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
)

func TestTokensLastThroughARollingUpgrade(t *testing.T) {
	rollWithTokens(t, startReleased(t, 3, "--corrupt-check-time=1s"))
}

func TestTokensLastThroughARollingUpgradeFromTheSecondRelease(t *testing.T) {
	rollWithTokens(t, startSecondRelease(t, 3, "--corrupt-check-time=1s"))
}

func rollWithTokens(t *testing.T, m *mixed) {
	reader := m.addReader()
	m.enableRootLogin(m.Node(0))
	var tokens []context.Context
	loginEverywhere := func() {
		for _, n := range m.Nodes() {
			tokens = append(tokens, m.rootToken(n))
			m.eventually(n.Name+" knows the user", func() error { // the first release judges by its own file
				_, err := pb.NewKVClient(n.Conn()).Range(tokens[0], &pb.RangeRequest{Key: []byte("guarded"), Serializable: true})
				return err
			})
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
