//go:build external

package scenarios

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Until its file has come, it takes the cluster to be at version 1.
func TestRelease5WithNoFileRenewsLeasesUnderAnUpgradedLeader(t *testing.T) {
	const id, ttl = 7, 600
	m := startReleased(t, 3, shortLog...)
	blank, others := m.Node(0), m.Nodes()[1:]
	m.roll(m.current, others...)
	m.lead(others[0])
	m.fill(others[0], "filler/", fillerValues, fillerBytes)
	m.grant(others[0], id, ttl)
	m.must(blank.Wipe())
	m.SetLinks(others, []*node{blank}, cluster.Link{BytesPerSecond: 128 << 10})
	m.run(blank)
	m.eventually("a keep-alive", func() error {
		reply, err := torture.Renew(m.within(requestTimeout), pb.NewLeaseClient(blank.Conn()), id)
		if err == nil && reply.TTL != ttl {
			t.Fatalf("the TTL is %d", reply.TTL)
		}
		return err
	})
	m.expectVersion(compat.First, blank)
}
