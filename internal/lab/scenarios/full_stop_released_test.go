//go:build external

package scenarios

// Releases 1 to 4 cannot run beside this build. Their clusters are upgraded by a full stop.

import (
	"errors"
	"maps"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/refusal"
)

// forOlderReleases runs a story on a cluster of each. complaint is what that release logs of this build.
func forOlderReleases(t *testing.T, size int, flags []string, story func(m *mixed, complaint string)) {
	t.Parallel()
	t.Run("first", func(t *testing.T) {
		story(startBuild(t, clustertest.FirstRelease(t), size, flags...), "and this replica has 1")
	})
	t.Run("second", func(t *testing.T) {
		story(startBuild(t, clustertest.SecondRelease(t), size, flags...), "this build knows up to 2: upgrade it")
	})
	t.Run("third", func(t *testing.T) {
		story(startBuild(t, clustertest.ThirdRelease(t), size, flags...), "this build knows up to 3: upgrade it")
	})
	t.Run("fourth", func(t *testing.T) {
		story(startBuild(t, clustertest.FourthRelease(t), size, flags...), "this build knows up to 4: upgrade it")
	})
}

const fullStopAdvice = "Stop every replica and start them all on this build"

// Promises: upgrade-3.
func TestFullStopUpgradesAnOlderRelease(t *testing.T) {
	forOlderReleases(t, 3, append(shortLog, auditOften), func(m *mixed, complaint string) {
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

		m.awaitLog(forgotten, complaint)
		m.serveNothing(forgotten)
		m.roll(m.current, forgotten)
		m.converged(m.Nodes()...)
		m.expectStoreID(m.storeID(writer), m.Nodes()...)
		m.neverDiffered(m.Nodes()...)
		m.neverDoubted(m.Nodes()...)
		if !maps.Equal(m.memberIDs(), ids) {
			m.t.Error("a member changed its ID")
		}
	})
}

// Promises: upgrade-2.
func TestReplicaThatIsUpgradedTooEarlyServesNobodyAndCanGoBack(t *testing.T) {
	forOlderReleases(t, 3, nil, func(m *mixed, complaint string) {
		early, old := m.Node(0), m.Node(1)
		m.put(old, "saved", "1")
		m.converged(m.Nodes()...)
		m.restartAs(m.current, early)
		m.awaitLog(early, fullStopAdvice)
		m.awaitLog(old, complaint)
		m.put(old, "saved", "2")
		m.isOutdated(early)

		m.roll(m.wayBack(), early)
		m.expect("saved", "2", m.Nodes()...)
		m.neverDoubted(m.Nodes()...)
	})
}

// wayBack returns the build for a disk that this build has opened too early. Release 1 cannot read that any more.
func (m *mixed) wayBack() string {
	if m.released == clustertest.FirstRelease(m.t) {
		return clustertest.SecondRelease(m.t)
	}
	return m.released
}

// isOutdated requires a node to refuse even the calls that need no leader.
func (m *mixed) isOutdated(n *node) {
	m.t.Helper()
	m.eventually(n.Name+" refuses a serializable read", func() error {
		value, err := m.tryGet(n, "saved", true)
		if err == nil {
			m.t.Fatalf("%s answered %q", n.Name, value)
		}
		if !errors.Is(err, refusal.ErrOutdated) {
			return err
		}
		return nil
	})
}

// Release 5 knows version 5, and so does not hang up on this build. As leader, this build would raise the version.
//
// Promises: upgrade-2.
func TestUpgradedVoterStaysOutOfAClusterThatRelease5HoldsBelowVersion5(t *testing.T) {
	m := layOutBuilds(t, clustertest.FifthRelease(t), 3)
	const hold = "--hold-cluster-version=4"
	for _, n := range m.Nodes() {
		m.startWith(n, hold)
	}
	m.whole(m.Nodes()...)
	early, held := m.Node(0), m.Nodes()[1:]
	m.put(early, "saved", "1")
	m.restartAs(m.current, early)
	m.awaitLog(early, fullStopAdvice)
	m.put(held[0], "saved", "2")
	m.isOutdated(early)
	m.expectVersion(compat.Fourth, m.Nodes()...)

	m.must(early.Terminate(m.within(patience)))
	m.builds.Store(early.Index, m.released)
	m.startWith(early, hold)
	m.expect("saved", "2", m.Nodes()...)
}

// A held version would never rise, and `swapline upgrade finish` is refused like any other client.
//
// Promises: upgrade-3.
func TestFullStopAndRestoreEndAHoldBelowVersion5(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 1)
	n := m.Node(0)
	m.expectOperation(n, true, "stays at version 4", "upgrade", "hold")
	m.put(n, "saved", "yes")
	backup := m.saveBackup(n)

	m.upgradeTogether(n)
	m.expect("saved", "yes", n)
	m.awaitVersion(compat.Newest, n)

	n.Kill()
	m.restore(n, backup)
	m.run(n)
	m.expect("saved", "yes", n)
	m.awaitVersion(compat.Newest, n)
}

// Release 3 keeps no counter. One that this build left earlier is then level with any copy of the disk from that time.
//
// Promises: reboot-2.
func TestCounterFromBeforeARunOnRelease3ProvesNothing(t *testing.T) {
	m := startBuild(t, clustertest.ThirdRelease(t), 3)
	witness, reverted, behind := m.Node(0), m.Node(1), m.Node(2)
	fifth := clustertest.FifthRelease(t)
	for _, n := range []*node{reverted, behind} {
		m.roll(fifth, n)
		m.awaitLog(n, "this disk is proven")
	}
	m.put(behind, "saved", "before the copy")
	m.converged(m.Nodes()...)
	m.must(behind.Terminate(m.within(patience)))
	disk := m.stopAndSave(reverted)[0]
	m.restartAs(m.released, reverted)
	m.put(witness, "saved", "on two disks")
	m.KillAll()
	m.must(disk.RollBackVolume())

	m.upgradeTogether(reverted, behind)
	m.serveNothing(reverted, behind)
	m.upgradeTogether(witness)
	m.expect("saved", "on two disks", m.Nodes()...)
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
			m.restartAs(m.wayBack(), n)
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
		m.awaitVersion(compat.Newest, m.Nodes()...)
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

// The archive then holds entries of versions 4, 5 and 6, and the partial replica is told of each rise by a delta.
//
// Promises: upgrade-3.
func TestFullStopKeepsAnArchiveAndAPartialReplica(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 1)
	voter := m.Node(0)
	a := archiving{stage: m.stage, dir: filepath.Join(t.ArtifactDir(), "archive"), reader: m.addReader()}
	partial, err := m.AddPartialReplica("in/")
	m.must(err)
	m.must(a.reader.Terminate(m.within(patience)))
	m.startWith(a.reader, "--archive="+a.dir)
	a.archived(m.put(voter, "in/before", "1"))
	m.expectApplied("in/before", "1", partial)

	a.reader.Kill()
	m.upgradeTogether(voter, partial)
	m.builds.Store(a.reader.Index, m.current)
	m.startWith(a.reader, "--archive="+a.dir)
	m.awaitVersion(compat.Newest, m.Nodes()...)
	last := m.put(voter, "in/after", "2")
	if spans := a.archived(last); len(spans) != 1 {
		t.Errorf("the archive has a gap: %+v", spans)
	}
	a.restored(last)
	m.expectApplied("in/before", "1", partial)
	m.expect("in/after", "2", partial)
	m.neverDoubted(m.Nodes()...)
}
