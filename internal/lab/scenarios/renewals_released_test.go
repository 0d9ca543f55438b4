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
	m.expectVersion(compat.Fifth, reader, first)
	m.roll(m.current, m.Node(1), m.Node(2))
	m.awaitMetric(reader, clusterVersion, float64(compat.Newest))
	check()
}
