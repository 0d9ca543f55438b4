//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestUpgradedReplicaScansThroughAnOldBuild(t *testing.T) {
	m := startReleased(t, 3, shortLog...)
	behind, leader := m.Node(0), m.Node(1)
	m.roll(m.current, behind)
	m.lead(leader)
	m.fill(leader, "filler/", fillerValues, fillerBytes)
	m.lag(behind)
	m.fill(leader, "small/", 200, 1500)
	m.SetLinks(m.Others(behind), []*node{behind}, cluster.Link{BytesPerSecond: 512 << 10})
	m.SetLinks([]*node{behind}, m.Others(behind), cluster.Link{})
	want := m.list(leader, prefix("small/"))
	m.sameList(m.list(behind, prefix("small/")), want)
	m.beginScan(behind, prefix("small/"))(want)
	if m.metric(behind, installs) > 0 {
		t.Error("the file arrived before the test had used a peer")
	}
}
