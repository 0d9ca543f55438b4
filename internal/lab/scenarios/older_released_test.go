//go:build external

package scenarios

// The first two releases cannot run beside this build. Their clusters are upgraded by a full stop.

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// forOlderReleases runs a story on a cluster of each. refusal is what that release logs of this build.
func forOlderReleases(t *testing.T, size int, flags []string, story func(m *mixed, refusal string)) {
	t.Parallel()
	t.Run("first", func(t *testing.T) {
		story(startBuild(t, clustertest.FirstRelease(t), size, flags...), "and this replica has 1")
	})
	t.Run("second", func(t *testing.T) {
		story(startBuild(t, clustertest.SecondRelease(t), size, flags...), "this build knows up to 2: upgrade it")
	})
}

const fullStopAdvice = "Stop every replica and start them all on this build"

// Promises: upgrade-3.
func TestFullStopUpgradesAnOlderRelease(t *testing.T) {
	forOlderReleases(t, 3, append(shortLog, auditOften), func(m *mixed, refusal string) {
		writer, behind, reader, forgotten := m.Node(0), m.Node(2), m.addReader(), m.addReader()
		ids := m.memberIDs()
		m.storeEveryKind(writer, 1)
		m.lag(behind)
		m.put(writer, "key/last", "saved")
		want := m.list(writer, prefix("key/"))
		m.upgradeTogether(m.Others(forgotten)...)
		m.Heal()
		for _, n := range []*node{writer, behind, reader} {
			m.expect("key/last", "saved", n)
			m.sameList(m.list(n, prefix("key/")), want)
		}
		m.awaitVersion(compat.Newest, m.Others(forgotten)...)

		m.awaitLog(forgotten, refusal)
		m.serveNothing(forgotten)
		m.roll(m.current, forgotten)
		m.converged(m.Nodes()...)
		m.neverDiffered(m.Nodes()...)
		m.neverDoubted(m.Nodes()...)
		if !maps.Equal(m.memberIDs(), ids) {
			m.t.Error("a member changed its ID")
		}
	})
}

func TestRollingUpgradeOfAnOlderReleaseIsRefusedAndCanGoThroughTheThird(t *testing.T) {
	forOlderReleases(t, 3, nil, func(m *mixed, refusal string) {
		early, old := m.Node(0), m.Node(1)
		m.put(old, "saved", "1")
		m.restartAs(m.current, early)
		m.awaitLog(early, fullStopAdvice)
		m.awaitLog(old, refusal)
		m.put(old, "saved", "2")
		m.serveNothing(early)

		m.roll(clustertest.ThirdRelease(m.t), m.Nodes()...)
		m.awaitVersion(compat.Third, m.Nodes()...)
		m.roll(m.current, m.Nodes()...)
		m.awaitVersion(compat.Newest, m.Nodes()...)
		m.expect("saved", "2", m.Nodes()...)
		m.converged(m.Nodes()...)
		m.neverDoubted(m.Nodes()...)
	})
}

// A leader of the third release raises no version while a member is down. One of this build does.
func TestNobodyIsServedBelowTheThirdVersion(t *testing.T) {
	forOlderReleases(t, 5, nil, func(m *mixed, _ string) {
		upgraded, third, absent := m.Node(0), m.Nodes()[1:4], m.Node(4)
		m.put(upgraded, "saved", "1")
		id := m.whole(upgraded)
		absent.Kill()
		m.roll(clustertest.ThirdRelease(m.t), third...)
		m.lead(third[0])
		m.restartAs(m.current, upgraded)
		m.serveNothing(upgraded)
		if value, err := m.tryGet(upgraded, "saved", true); err == nil {
			m.t.Errorf("it answered a serializable read, with %q", value)
		}
		if upgraded.WaitHealthy(m.within(requestTimeout)) == nil {
			m.t.Error("it says that it is healthy")
		}
		m.eventually("the lead moves", func() error {
			_, err := pb.NewMaintenanceClient(third[0].Conn()).MoveLeader(m.within(requestTimeout), &pb.MoveLeaderRequest{TargetID: id})
			if m.metric(upgraded, "etcd_server_is_leader") == 0 {
				return fmt.Errorf("another leads: %w", err)
			}
			return nil
		})
		m.expect("saved", "1", m.Others(absent)...)
		m.awaitLog(upgraded, "members=")
		m.expectVersion(compat.Third, upgraded)
	})
}

// Its settings name nobody else, and the survivors cannot invite it.
//
// Promises: upgrade-4.
func TestWipedFounderFoundsNothingBesideAnOlderRelease(t *testing.T) {
	forOlderReleases(t, 3, nil, func(m *mixed, _ string) {
		wiped, survivors := m.Node(0), m.Nodes()[1:]
		m.put(wiped, "saved", "yes")
		m.converged(m.Nodes()...)
		m.must(wiped.Wipe())
		m.builds.Store(wiped.Index, m.current)
		m.startWith(wiped, foundersFlag(wiped))
		m.serveNothing(wiped)
		m.awaitLog(wiped, fullStopAdvice)

		// Nor does it during the full stop.
		m.KillAll()
		m.startWith(wiped, foundersFlag(wiped))
		m.serveNothing(wiped)
		wiped.Kill()

		for _, n := range m.Nodes() {
			m.restartAs(clustertest.ThirdRelease(m.t), n)
		}
		m.whole(wiped)
		m.expect("saved", "yes", append(survivors, wiped)...)
	})
}

// Promises: upgrade-3.
func TestFullStopKeepsUsersAndLeases(t *testing.T) {
	forOlderReleases(t, 3, []string{auditOften}, func(m *mixed, _ string) {
		first := m.Node(0)
		m.enableRootLogin(first)
		before := m.rootToken(first)
		_, granted := pb.NewLeaseClient(first.Conn()).LeaseGrant(before, &pb.LeaseGrantRequest{ID: 7, TTL: 600})
		_, put := pb.NewKVClient(first.Conn()).Put(before, &pb.PutRequest{Key: []byte("leased"), Lease: 7})
		m.must(errors.Join(granted, put))
		var oldTokens error
		if m.released == clustertest.FirstRelease(m.t) { // whoever has a backup can sign one
			oldTokens = rpctypes.ErrGRPCInvalidAuthToken
		}

		m.upgradeTogether(m.Nodes()...)
		m.expectToken(before, oldTokens, m.Nodes()...)
		m.expectToken(m.within(patience), rpctypes.ErrGRPCUserEmpty, m.Nodes()...)
		for _, n := range m.Nodes() {
			root, leases := m.rootToken(n), pb.NewLeaseClient(n.Conn())
			m.eventually("a renewal", func() error {
				renewed, renewErr := torture.Renew(root, leases, 7)
				lease, err := leases.LeaseTimeToLive(root, &pb.LeaseTimeToLiveRequest{ID: 7, Keys: true})
				if err = errors.Join(renewErr, err); err == nil && (renewed.TTL != 600 || len(lease.Keys) != 1) {
					m.t.Fatalf("%s gave %v and %v", n.Name, renewed, lease)
				}
				return err
			})
		}
		m.awaitMetric(first, audits, 2)
		m.neverDiffered(m.Nodes()...)
		m.neverDoubted(m.Nodes()...)
	})
}
