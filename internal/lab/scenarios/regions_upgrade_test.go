//go:build faults

package scenarios

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// startWithUpgradedStandby follows the manual's order. East has the last release until upgraded is set.
func startWithUpgradedStandby(t *testing.T, upgraded *atomic.Bool) *regions {
	t.Helper()
	released, current := clustertest.FifthRelease(t), clustertest.Binary(t)
	return startTwoBuilds(t, func(index int) string {
		if index < 3 && !upgraded.Load() {
			return released
		}
		return current
	})
}

// startTwoBuilds runs east, and west as its standby. Each node runs the build that buildOf gives at its start.
func startTwoBuilds(t *testing.T, buildOf func(index int) string) *regions {
	t.Helper()
	s := startRegionsWith(t, cluster.Options{
		Size: 3, Command: []string{"sh", "-c", `exec "$BUILD" serve "$@"`, "sh"},
		NodeEnv: func(index int) []string { return []string{"BUILD=" + buildOf(index)} },
	})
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
	if got := s.metric(s.west[0], "swapline_cluster_version"); got != float64(compat.Fifth) {
		t.Fatalf("the cluster is at version %v", got)
	}
	s.expectKeys(s.app(s.east), "/app/1", "/app/2")
}

// Promises: region-2, upgrade-2.
func TestPrimaryOfTheLastReleaseYieldsToItsUpgradedStandby(t *testing.T) {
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
func TestPrimaryOfTheLastReleaseYieldsThoughTheVersionHasRisen(t *testing.T) {
	for name, raise := range map[string]func(*regions){
		"unregistered": func(s *regions) { s.region(s.west, "unregister", "east") },
		"accepted": func(s *regions) {
			s.acceptEach(s.west)
			s.runWith(foundersFlag(s.west...), s.west...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var upgraded atomic.Bool
			s := startWithUpgradedStandby(t, &upgraded)
			s.replaceEastAnd(raise)
			s.run(s.east...)
			for _, n := range s.east {
				s.awaitLogNotService(n, "was promoted by force")
			}
			upgraded.Store(true)
			for _, n := range s.east {
				n.Kill()
				s.run(n)
			}
			s.expectKeys(s.app(s.east), "/app/1", "/app/2")
		})
	}
}

// Release 4 hangs up on a peer that states a later version, and would then serve on beside its successor.
//
// Promises: region-2.
func TestReplacedPrimaryOfRelease4StillLearnsThatItMustStop(t *testing.T) {
	primary, standby, current := clustertest.FourthRelease(t), clustertest.FifthRelease(t), clustertest.Binary(t)
	var upgraded atomic.Bool
	s := startTwoBuilds(t, func(index int) string {
		switch {
		case index < 3:
			return primary
		case upgraded.Load():
			return current
		}
		return standby
	})
	s.replaceEastAnd(func(s *regions) {
		s.region(s.west, "unregister", "east")
		upgraded.Store(true)
		for _, n := range s.west {
			s.must(n.Terminate(s.within(patience)))
		}
		s.run(s.west...)
	})
	s.run(s.east...)
	for _, n := range s.east {
		s.awaitLogNotService(n, "was promoted by force")
	}
}

// replaceEastAnd promotes west by force, and returns once the next step has let the version rise.
func (s *regions) replaceEastAnd(raise func(*regions)) {
	s.t.Helper()
	for _, n := range s.east {
		n.Kill()
	}
	s.region(s.west, "promote", "west", "--force")
	s.save(s.app(s.west), "/app/2")
	raise(s)
	for _, n := range s.west {
		s.awaitMetric(n, "swapline_cluster_version", float64(compat.Newest))
	}
}

// Promises: upgrade-1.
func TestPromotedClusterAdmitsNoEmptyDiskOfTheLastRelease(t *testing.T) {
	var upgraded atomic.Bool
	s := startWithUpgradedStandby(t, &upgraded)
	s.replaceEastAnd(func(s *regions) { s.region(s.west, "unregister", "east") })
	old := s.east[0]
	s.wipe(old)
	s.eventually("a place", func() error {
		root, err := clientv3.New(clientv3.Config{Endpoints: urlsOf(s.west, clientURL), TLS: s.ClientTLS(), Username: "root", Password: "SECRET", Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		defer root.Close()
		if _, err = root.MemberAdd(s.within(patience), []string{old.PeerURL}); errors.Is(err, rpctypes.ErrPeerURLExist) {
			return nil
		}
		return err
	})
	s.runWith(foundersFlag(append(s.west, old)...), old)
	s.awaitLogNotService(old, "not admitted: the peer speaks another protocol version")

	old.Kill()
	upgraded.Store(true)
	s.runWith(foundersFlag(append(s.west, old)...), old)
	s.expectKeys(s.app([]*node{old}), "/app/1", "/app/2")
}

// Promises: upgrade-3.
func TestFullStopUpgradesAPrimaryAndItsStandby(t *testing.T) {
	var build atomic.Pointer[string]
	build.Store(new(clustertest.FourthRelease(t)))
	s := startTwoBuilds(t, func(int) string { return *build.Load() })
	s.KillAll()
	build.Store(new(clustertest.Binary(t)))
	s.run(s.Nodes()...)
	for _, n := range s.Nodes() {
		s.awaitMetric(n, "swapline_cluster_version", float64(compat.Newest))
	}
	s.region(s.Nodes(), "promote", "west")
	s.save(s.app(s.west), "/app/2")
	s.expectKeys(s.app(s.east), "/app/1", "/app/2")
}
