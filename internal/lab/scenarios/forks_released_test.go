//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// outgrowPeers returns a reverted first voter that is still cut off from its old peers. No counter exposes it, and it takes them for removed.
func outgrowPeers(t *testing.T, flags ...string) (*mixed, *node) {
	m := startSecondRelease(t, 1, flags...)
	first := m.Node(0)
	m.put(first, "saved", "alone")
	first.Kill()
	disk, err := torture.SaveDisk(first.DataDir)
	m.must(err)
	m.runWith(joinOnly, first)
	for range 2 {
		m.must(m.tryToGrow(m.nextNode()))
	}
	peers := m.Others(first)
	m.lead(peers[0])
	m.put(first, "saved", "together")

	first.Kill()
	m.Partition(cluster.Reset, first)
	m.upgradeTogether(peers...)
	m.resume(peers[0])
	m.must(disk.RollBack())
	m.runWith(joinOnly, first)
	for i := range 200 {
		m.put(first, "unseen", fmt.Sprint(i))
	}
	m.must(first.Terminate(m.within(patience)))
	m.builds.Store(first.Index, m.current)
	m.startWith(first, joinOnly, m.everyVoter())
	m.awaitMetric(first, clusterVersion, float64(compat.Newest))
	m.expect("saved", "alone", first)
	m.expect("saved", "together", peers...)
	return m, first
}

// Promises: fork-7.
func TestFirstVoterThatOutgrewItsPeersOnAnEarlierReleaseGivesWay(t *testing.T) {
	m, first := outgrowPeers(t)
	m.Heal()
	m.awaitGivingWay(first)
	m.whole(m.Nodes()...)
	m.kept(first, "*/state/state-*.db")
}

// That release repeats the term, and the log that could show who was removed is gone. So neither side can be shown right.
func TestFirstVoterThatOutgrewItsPeersAndTrimmedItsLogStandsOff(t *testing.T) {
	m, first := outgrowPeers(t, "--snapshot-count=8", "--snapshot-catchup-entries=2")
	m.fill(first, "later/", 50, 1) // a start forgets what was trimmed
	m.awaitMetric(first, firstInLog, 100)
	m.Heal()
	m.awaitLog(first, standoff)
	m.serveNothing(first)
}

// outgrowThirdRelease returns a reverted first voter on this build, still cut off from its old peers, which run the third release.
func outgrowThirdRelease(t *testing.T, flags ...string) (m *mixed, first *node, peers []*node) {
	m = startReleased(t, 1)
	first, disk := m.growPictured()
	peers = m.Others(first)
	first.Kill()
	m.Partition(cluster.Reset, first)
	m.must(disk.RollBack())
	m.builds.Store(first.Index, m.current)
	flags = append(flags, joinOnly, m.everyVoter())
	m.startWith(first, flags...)
	for i := range 200 {
		m.put(first, "unseen", fmt.Sprint(i))
	}
	m.must(first.Terminate(m.within(patience)))
	m.startWith(first, flags...)
	m.expect("saved", "alone", first)
	m.expect("saved", "together", peers...)
	return m, first, peers
}

// Promises: disk-15.
func TestFirstVoterThatOutgrewPeersOfTheThirdReleaseGivesWay(t *testing.T) {
	for name, flags := range bothVersions {
		t.Run(name, func(t *testing.T) {
			m, first, peers := outgrowThirdRelease(t, flags...)
			m.Heal()
			m.awaitGivingWay(first)
			m.whole(m.Nodes()...)
			m.kept(first, "*/state/state-*.db")
			m.neverDoubted(peers...)
		})
	}
}

// With no log to show who was removed, the peers' terms show that they never were.
func TestFirstVoterThatTrimmedItsLogGivesWayToTheThirdRelease(t *testing.T) {
	for name, flags := range bothVersions {
		t.Run(name, func(t *testing.T) {
			m, first, peers := outgrowThirdRelease(t, append(flags, "--snapshot-count=8", "--snapshot-catchup-entries=2")...)
			m.fill(first, "later/", 50, 1) // a start forgets what was trimmed
			m.awaitMetric(first, firstInLog, 100)
			m.Heal()
			m.awaitGivingWay(first)
			m.whole(m.Nodes()...)
			m.kept(first, "*/state/state-*.db")
			m.neverDoubted(peers...)
		})
	}
}

// Those peers greet it exactly as the members of a false history would greet a sound cluster. So its side stops, and keeps its disks for an operator.
func TestRevertedVoterThatWasGivenMembersGivesWayToTheThirdRelease(t *testing.T) {
	for name, flags := range bothVersions {
		for _, added := range []int{1, 2} {
			t.Run(fmt.Sprint(name, ", given ", added), func(t *testing.T) {
				m, first, peers := outgrowThirdRelease(t, flags...)
				side := []*node{first}
				for range added {
					side = append(side, m.nextNode())
				}
				m.Partition(cluster.Reset, side...)
				for _, n := range side[1:] {
					m.builds.Store(n.Index, m.current)
					m.must(m.tryToGrow(n))
				}
				m.Heal()
				m.awaitMetric(first, forkSeen, 1)
				for _, n := range side {
					m.awaitLog(n, standoff)
				}
				m.serveNothing(side...)
				m.expect("saved", "together", peers...)
				m.neverDoubted(peers...)
			})
		}
	}
}

var bothVersions = map[string][]string{"having raised its version": nil, "at their version": {holdThird}}

const (
	standoff  = "nothing shows which is the original"
	holdThird = "--hold-cluster-version=3"
)

// startHeld returns a sole voter at the third version. It and all later nodes have this build.
func startHeld(t *testing.T) *stage {
	m := startReleased(t, 1)
	for index := range 5 {
		m.builds.Store(index, m.current)
	}
	m.runWith(holdThird, m.Node(0))
	return m.stage
}

func TestWatchersOfAReadReplicaMissNothingInSilenceAtTheThirdVersion(t *testing.T) {
	startHeld(t).watchThroughARollback(holdThird)
}

// Epochs have no time at the third version.
//
// Promises: fork-6.
func TestTwoMajoritiesOfUnknownAgeStandOffUntilAnOperatorChooses(t *testing.T) {
	s := startHeld(t)
	first, disk := s.growPictured(holdThird)
	added := s.regrow(first, disk, holdThird)
	chosen, others := []*node{s.Node(1), s.Node(2)}, append(added, first)
	s.Heal()
	s.awaitPage(first, "/readyz?verbose", standoff)
	for _, n := range s.Nodes() {
		s.awaitLog(n, standoff)
	}
	s.serveNothing(s.Nodes()...)

	s.KillAll()
	s.run(chosen...)
	s.serveNothing(chosen...) // the other side's silence is no choice
	for _, n := range chosen {
		s.resume(n)
	}
	for _, n := range others {
		s.must(n.Wipe())
	}
	s.startWith(first, joinOnly, s.everyVoter())
	s.expect("saved", "together", append(chosen, first)...)
}
