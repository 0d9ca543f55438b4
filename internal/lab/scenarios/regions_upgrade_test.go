//go:build faults

package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// startWithUpgradedStandby follows the manual's order. East has the fourth release until upgraded is set.
func startWithUpgradedStandby(t *testing.T, upgraded *atomic.Bool) *regions {
	t.Helper()
	released, current := clustertest.FourthRelease(t), clustertest.Binary(t)
	s := startRegionsWith(t, cluster.Options{Size: 3, Command: []string{"sh", "-c", `exec "$BUILD" serve "$@"`, "sh"}, NodeEnv: func(index int) []string {
		if index < 3 && !upgraded.Load() {
			return []string{"BUILD=" + released}
		}
		return []string{"BUILD=" + current}
	}})
	s.region(s.east, "register", "west", "replica-4", "replica-5", "replica-6")
	saved := s.save(s.app(s.east), "/app/1")
	for _, n := range s.Nodes() {
		s.awaitMetric(n, "etcd_debugging_mvcc_current_revision", float64(saved))
	}
	return s
}

// Promises: region-1, upgrade-2.
func TestSwitchToAnUpgradedStandbyKeepsTheVersionThatTheOldPrimaryHas(t *testing.T) {
	s := startWithUpgradedStandby(t, new(atomic.Bool))
	s.region(s.Nodes(), "promote", "west")
	s.save(s.app(s.west), "/app/2")
	time.Sleep(3 * time.Second) // in which the version could rise
	if got := s.metric(s.west[0], "swapline_cluster_version"); got != float64(compat.Fourth) {
		t.Fatalf("the cluster is at version %v", got)
	}
	s.expectKeys(s.app(s.east), "/app/1", "/app/2")
}

// Promises: region-2, upgrade-2.
func TestPrimaryOfTheFourthReleaseYieldsToItsUpgradedStandby(t *testing.T) {
	var upgraded atomic.Bool
	s := startWithUpgradedStandby(t, &upgraded)
	for _, n := range s.east {
		n.Kill()
	}
	s.region(s.west, "promote", "west", "--force")
	s.save(s.app(s.west), "/app/2")
	time.Sleep(3 * time.Second) // in which the version could rise
	s.run(s.east...)
	s.expectKeys(s.app(s.east), "/app/1", "/app/2")
	upgraded.Store(true)
	for _, n := range s.east {
		s.must(n.Terminate(s.within(patience)))
		s.run(n)
	}
	s.awaitMetric(s.west[0], "swapline_cluster_version", float64(compat.Newest))
}

// Promises: region-2.
func TestUnregisteredPrimaryOfTheFourthReleaseYields(t *testing.T) {
	s := startWithUpgradedStandby(t, new(atomic.Bool))
	for _, n := range s.east {
		n.Kill()
	}
	s.region(s.west, "promote", "west", "--force")
	s.save(s.app(s.west), "/app/2")
	s.region(s.west, "unregister", "east")
	time.Sleep(3 * time.Second) // in which the version could rise
	if got := s.metric(s.west[0], "swapline_cluster_version"); got != float64(compat.Fourth) {
		t.Fatalf("the cluster is at version %v", got)
	}
	s.run(s.east...)
	s.expectKeys(s.app(s.east), "/app/1", "/app/2")
	s.expectOperation(s.west[0], true, "The upgrade is finished", "upgrade", "finish", "--cacert", s.CAFile(), asRoot)
	s.awaitMetric(s.west[0], "swapline_cluster_version", float64(compat.Newest))
}
