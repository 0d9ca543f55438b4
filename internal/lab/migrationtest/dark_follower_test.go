//go:build external

package migrationtest

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Go's client gives up a lease of 5 s if a keep-alive takes 2.8 s.
func TestAKeepAliveDoesNotWaitForAFollowerOfEtcdThatHasGoneDark(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 3})
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	followers := m.etcd.Others(leader)
	m.follow(1, from(followers[0].ClientURL, followers[1].ClientURL))
	ours := m.client(m.ours)
	lease, err := ours.Grant(m.ctx, 600)
	m.check(err)
	for _, dark := range followers { // either may be the one in use
		dark.Pause()
		sent := time.Now()
		_, err := ours.KeepAliveOnce(m.ctx, lease.ID)
		dark.Resume()
		if took := time.Since(sent); err != nil || took > 2800*time.Millisecond {
			t.Fatalf("a keep-alive took %v: %v", took, err)
		}
		t.Log("a keep-alive took", time.Since(sent))
	}
}
