//go:build external

package scenarios

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/compat"
)

// The holders' streams stay open while their keep-alives change from one kind of command to the other.
func TestLeasesLastThroughARollingUpgrade(t *testing.T) {
	m := startReleased(t, 3)
	reader, first := m.addReader(), m.Node(0)
	m.roll(m.current, reader, first)
	m.admitHolders(first)
	root := m.holderAt(first, "root")
	theirs, err := root.Grant(m.within(patience), 600)
	m.must(err)
	_, err = root.Put(m.within(patience), "secret", "", clientv3.WithLease(theirs.ID))
	m.must(err)

	const ttl = 5
	holders := []*holder{m.holderAt(reader, "holder"), m.holderAt(first, "holder")}
	for _, h := range holders {
		h.hold(300, ttl)
	}
	check := func() {
		time.Sleep((ttl + 1) * time.Second)
		for _, h := range holders {
			h.keeps(0)
			if _, err := h.KeepAliveOnce(m.within(patience), theirs.ID); !errors.Is(err, rpctypes.ErrPermissionDenied) {
				t.Errorf("renewing another user's lease gave %v", err)
			}
		}
	}
	check()
	m.expectVersion(compat.First, reader, first)
	m.roll(m.current, m.Node(1), m.Node(2))
	m.awaitMetric(reader, clusterVersion, float64(compat.Newest))
	check()
}

func TestUpgradedReplicaAnswersKeepAlivesDuringLongWritesWhoeverLeads(t *testing.T) {
	for name, c := range map[string]struct {
		leader        int
		admin, holder string
		atReadReplica bool
	}{
		"an old leader": {2, "root", "holder", false}, "no authentication": {2, "", "", false},
		"a new leader, through a read replica": {1, "root", "holder", true},
	} {
		t.Run(name, func(t *testing.T) {
			const ttl = 5
			m := startReleased(t, 3)
			m.roll(m.current, m.Node(0), m.Node(1))
			m.lead(m.Node(c.leader))
			if c.admin != "" {
				m.admitHolders(m.Node(0))
			}
			place := m.Node(0)
			if c.atReadReplica {
				place = m.addReader()
				m.Node(2).Kill() // so that it finds an upgraded upstream
				m.roll(m.current, place)
			}
			h := m.holderAt(place, c.holder)
			h.hold(5, ttl)
			h.renewsAfreshDuring(ttl, func() { m.occupyAppliers(m.holderAt(m.Node(c.leader), c.admin), 2*ttl*time.Second) })
			h.keeps(time.Second)
		})
	}
}
