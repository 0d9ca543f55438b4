//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

func (o operator) require(holds bool, format string, details ...any) {
	if !holds {
		o.must(fmt.Errorf(format, details...))
	}
}

// startHeir returns a read replica that has caught up.
func (o operator) startHeir(zone string, after time.Duration) *machine {
	m := o.newHeir(zone, after)
	o.start(m)
	o.read(o.write(m), m)
	return m
}

func (o operator) dropStoreID() {
	o.Init, o.storeID = false, 0
	for _, m := range o.machines {
		m.config.StoreID = 0
	}
}

// replaceRunning gives each voter an heir, and returns those.
func (o operator) replaceRunning(voters ...*machine) (heirs []*machine) {
	for _, old := range voters {
		heir := o.startHeir("", 0)
		o.replace(heir, old, heir)
		o.awaitReadReplica(old, o.write(heir))
		heirs = append(heirs, heir)
	}
	return heirs
}

// installInZones gives each voter one of these zones.
func (o operator) installInZones(zones ...string) {
	for i, m := range o.voters() {
		m.config.Place.Zone = zones[i]
	}
	o.install(torture.Load{})
}

// awaitNews waits until `swapline status` has these words about a machine.
func (o operator) awaitNews(m *machine, words string) {
	o.await(m, fmt.Sprintf("say %q", words), func(context.Context) error {
		if news := m.process.Load().replica.Load().Replacements().News(); !strings.Contains(news, words) {
			return fmt.Errorf("it says %q", news)
		}
		return nil
	})
}

// requireMembers requires that exactly these machines are members, and that all vote.
func (o operator) requireMembers(want ...*machine) {
	found, allVote := o.listed(want[0], want...)
	members := o.members(want[0])
	o.require(allVote && len(found) == len(want) && len(members) == len(want), "the members are %v", members)
}

func (o operator) kept(m *machine) float64 {
	metrics, err := m.Metrics(o.ctx)
	o.must(err)
	return metrics["swapline_kept_directories"]
}

func (o operator) requireKept(m *machine, saved marker) {
	o.await(m, "keep its disk", func(context.Context) error {
		if o.kept(m) == 0 || !m.disk.holds(saved.value()) {
			return errors.New("kept/ lacks it")
		}
		return nil
	})
}

// No setting names a voter in the end. Each machine must still find the store, with its disk or an empty one.
//
// Promises: replace-1, replace-2.
func TestEveryMachineRestartsWithItsOldSettingsAfterAllVotersAreReplaced(t *testing.T) {
	for _, storeID := range []bool{true, false} {
		t.Run(fmt.Sprint("storeID=", storeID), func(t *testing.T) {
			playStory(t, 0, func(o operator) {
				if !storeID {
					o.dropStoreID()
				}
				o.install(torture.Load{})
				o.machines[2].config.Existing = true
				o.restart(o.machines[2])
				o.awaitProven(o.voters()...)
				voters := slices.Clone(o.voters())
				emptyEachInTurn := func() {
					for _, m := range voters {
						saved := o.write(m)
						o.wipe(m)
						o.start(m)
						o.awaitProven(m)
						o.read(saved, m)
					}
				}
				for i, old := range o.voters() {
					heir := o.startHeir("", 0)
					o.crash(old)
					o.replace(heir, old, heir)
					o.replace(heir, old, heir)
					o.require(o.installs(heir) == 0, "%s has fetched a file to become a voter", heir.name)
					voters[i] = heir
					o.requireMembers(voters...)
					emptyEachInTurn()
				}
				saved := o.write(voters[0])
				o.reboot(voters...)
				o.start(voters...)
				o.read(saved, voters...)
				o.requireMembers(voters...)
			})
		})
	}
}

// Promises: replace-1.
func TestASoleVoterPassesItsPlaceOnAndTakesItBackWithNoTransfer(t *testing.T) {
	playSeeded(t, 1, 1, 0, func(o operator) {
		o.install(torture.Load{})
		old, heir := o.machines[0], o.startHeir("", 0)
		for range 2 {
			o.replace(heir, old, heir)
			o.requireMembers(heir)
			o.awaitReadReplica(old, o.write(heir))
			o.require(o.installs(old)+o.installs(heir) == 0 && o.kept(old) == 0, "a disk was given up")
			old, heir = heir, old
		}
	})
}

// The heir was once listed as a read replica, and the old voter keeps a disk that is too old to compare.
func TestARecoveryIsNotHeldUpByWhatAReplacementLeft(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		old, heir := o.machines[2], o.startHeir("", 0)
		time.Sleep(5 * time.Second) // for it to enrol
		o.crash(old)
		o.replace(heir, old, heir)
		o.start(old)
		o.awaitReadReplica(old, o.write(heir))
		o.remove(o.machines[0], heir)
		o.crash(heir)
		o.await(old, "be added", func(ctx context.Context) error {
			return tryAdd(ctx, o.machines[0], old.PeerURL(), false)
		})
		o.votingID(old)
		for range 300 {
			o.write(old)
		}
		saved := o.write(old)
		o.must(o.call(func(ctx context.Context) error {
			_, err := pb.NewKVClient(old.conn()).Compact(ctx, &pb.CompactionRequest{Revision: saved.revision})
			return err
		}))
		o.lengthenLog(old, 2000) // after which the compacted digests go
		o.visitors = nil
		o.accept(o.voters()...)
		o.refound(saved, saved)
	})
}

// Promises: replace-2, replace-4.
func TestAReplacedVoterReturnsAsAReadReplicaAndKeepsItsDisk(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		old, heir := o.machines[2], o.startHeir("", spareAfter)
		old.config.SpareAfter = spareAfter
		before := o.write(old)
		time.Sleep(spareAfter) // for its file to be flushed
		o.crash(old)
		o.awaitHeir(o.machines[0], old, heir)
		missed := o.write(heir)
		o.start(old)
		o.awaitReadReplica(old, missed)
		resumed, err := o.watchMarkers(o.ctx, old, missed.revision).Recv()
		o.require(len(resumed.GetEvents()) == 1, "a watch that resumes there gets %v, %v", resumed, err)
		o.requireKept(old, before)
		o.restart(old)
		o.awaitReadReplica(old, o.write(heir))
		o.wipe(old)
		o.start(old)
		o.awaitReadReplica(old, o.write(heir))

		o.crash(o.machines[0])
		o.awaitHeir(heir, o.machines[0], old)
		o.requireMembers(old, heir, o.machines[1])
	})
}

// Promises: replace-3.
func TestSparesReplaceADarkZoneInTurnUntilAnotherZoneWouldHaveAMajority(t *testing.T) {
	playSeeded(t, 1, 5, 0, func(o operator) {
		o.installInZones("a", "a", "b", "b", "c")
		inB, inC, alsoInC := o.startHeir("b", spareAfter), o.startHeir("c", spareAfter), o.startHeir("c", spareAfter)
		dark, rest := o.machines[:2], o.machines[2:]
		o.crash(dark...)
		o.crash(rest[0]) // a voter that restarts has never heard of the dark ones' zones
		o.start(rest[0])
		o.makeLeader(rest[0], rest)
		o.awaitNews(inB, "half the voters")
		time.Sleep(4 * spareAfter)
		o.awaitNews(alsoInC, "half the voters")
		left, _ := o.listed(rest[0], dark...)
		o.require(len(left) == 1, "%d of the dark voters are left", len(left))
		o.requireMembers(slices.Concat(rest, left, []*machine{inC})...)

		inA := o.startHeir("a", spareAfter)
		o.awaitHeir(rest[0], left[0], inA)
	})
}

// Promises: replace-3.
func TestTheSpareOfTheSameZoneActsAndNoSoonerThanItsTime(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.installInZones("a", "b", "c")
		elsewhere, near := o.startHeir("d", spareAfter), o.startHeir("c", spareAfter)
		a, b, lost := o.machines[0], o.machines[1], o.machines[2]

		o.makeLeader(a, o.voters())
		o.connect([]*machine{a}, []*machine{lost}, cluster.Link{Cut: cluster.BlackHole})
		time.Sleep(4 * spareAfter) // the other voter still hears it
		o.requireMembers(a, b, lost)
		o.connect([]*machine{a}, []*machine{lost}, cluster.Link{})

		o.crash(lost)
		time.Sleep(spareAfter)
		o.awaitNews(near, "is silent")
		o.requireMembers(a, b, lost)
		o.require(o.awaitHeir(a, lost, elsewhere, near) == near, "the spare of another zone was chosen")
	})
}

// beginSlowSpare returns once a spare has been chosen. It will take long to become a learner.
func (o operator) beginSlowSpare(spare, lost *machine) {
	spare.openTime.Store(int64(3 * spareAfter))
	o.crash(lost)
	o.await(spare, "be chosen", func(context.Context) error {
		if found, _ := o.listed(o.machines[0], spare); len(found) == 0 {
			return errors.New("it is no member")
		}
		return nil
	})
}

// Promises: replace-3.
func TestAVoterThatReturnsBeforeItsSpareHasCaughtUpKeepsItsPlace(t *testing.T) {
	playStory(t, 0, func(o operator) {
		spare, lost := o.machines[1], o.machines[2] // the spare has a voter's settings
		spare.config.SpareAfter = spareAfter
		o.install(torture.Load{})
		heir, id := o.replaceRunning(spare)[0], o.votingID(lost)
		o.beginSlowSpare(spare, lost)
		time.Sleep(2 * time.Second)
		o.start(lost)
		o.awaitReadReplica(spare, o.write(lost))
		time.Sleep(8 * spareAfter)
		o.awaitReadReplica(spare, o.write(lost))
		o.requireMembers(o.machines[0], heir, lost)
		o.require(o.votingID(lost) == id, "the voter has a new ID")
		o.require(o.kept(spare) == 0, "the spare has given up its disk")
	})
}

// Promises: replace-3.
func TestAnotherSpareOrAnOperatorTakesOverFromASpareThatDies(t *testing.T) {
	for name, after := range map[string]time.Duration{"spare": spareAfter, "operator": 0} {
		t.Run(name, func(t *testing.T) {
			playStory(t, 0, func(o operator) {
				o.install(torture.Load{})
				at, lost := o.machines[0], o.machines[2]
				first := o.startHeir("", spareAfter)
				o.beginSlowSpare(first, lost)
				time.Sleep(2 * time.Second)
				o.crash(first)
				second := o.startHeir("", after)
				if after == 0 {
					o.replace(at, lost, second)
				}
				o.awaitHeir(at, lost, first, second)
				first.openTime.Store(0)
				o.start(first)
				o.awaitReadReplica(first, o.write(at))
				o.requireMembers(at, o.machines[1], second)
			})
		})
	}
}

// After a reboot, the absent voter may be the only one that has a write.
//
// Promises: replace-3.
func TestASpareDoesNotEndTheWaitOfAnUnprovenMajority(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		spare, holder, reverted, behind := o.startHeir("", spareAfter), o.machines[0], o.machines[1], o.machines[2]
		o.makeLeader(holder, o.voters())
		o.crash(behind, spare)
		earlier := reverted.picture()
		saved := o.write(holder)
		o.crash(holder)
		o.revertUnseen(earlier)
		o.start(reverted, behind, spare)
		o.require(!o.watchFor(5*spareAfter, saved, reverted, behind, spare), "a replica answers")
		o.awaitNews(spare, "cannot act")
		o.start(holder)
		o.read(saved, holder, reverted, behind, spare)
		o.requireMembers(o.machines...)
	})
}

// An operator lets a reverted majority go on, and a spare takes the place of the only voter that has a write.
//
// Promises: replace-4.
func TestAReplacedVoterThatHasALostWriteStopsTheStoreWhenItReturns(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		spare, witness, reverted, behind := o.startHeir("", spareAfter), o.machines[0], o.machines[1], o.machines[2]
		o.makeLeader(witness, o.voters())
		o.crash(behind, spare)
		earlier := reverted.picture()
		lost := o.write(witness)
		o.write(witness) // which takes the first one's commit to the disk
		o.crash(witness)
		o.revertUnseen(earlier)
		o.start(reverted, behind, spare)
		o.resume(reverted)
		o.awaitHeir(reverted, witness, spare)
		saved, second := o.write(spare), o.newHeir("", spareAfter)
		second.config.Follow = []string{spare.PeerURL()}
		o.start(second)
		o.read(saved, second)

		o.start(witness)
		o.awaitConflict(witness, reverted, behind, spare)
		o.crash(behind)
		time.Sleep(4 * spareAfter)
		o.awaitNews(second, "different histories")
		o.start(behind)
		o.choose(spare, saved, spare, reverted, behind)
		o.awaitReadReplica(witness, saved)
		o.requireKept(witness, lost)
		o.requireMembers(spare, reverted, behind)
	})
}

func TestAReplacementIsRefusedWithItsReason(t *testing.T) {
	playStory(t, 2, func(o operator) {
		at, old, partial, far := o.machines[0], o.machines[2], o.machines[3], o.machines[4]
		partial.config.Prefixes = []string{markerKey}
		far.config.Region, far.config.Follow, far.config.InitialCluster = "west", far.settings().Follow, foundersOf(far)
		o.install(torture.Load{})
		heir, other, stopped := o.startHeir("", 0), o.startHeir("", 0), o.newHeir("", 0)
		refused := func(old, heir *machine, reason string) {
			err := o.call(func(ctx context.Context) error {
				_, err := tryReplace(ctx, at, old, heir)
				return err
			})
			o.require(strings.Contains(fmt.Sprint(err), reason),
				"replacing %s with %s gives %v, and not %q", old.name, heir.name, err, reason)
		}
		time.Sleep(5 * time.Second) // for the census
		refused(old, old, "another name")
		refused(old, at, "is a member already")
		refused(old, partial, "--follow-prefix")
		refused(old, far, "--region")
		refused(old, stopped, "no read replica")
		refused(other, heir, "there is no member")
		o.requireMembers(o.voters()...)

		heir.openTime.Store(int64(spareAfter))
		o.beginReplacement(at, old, heir)
		refused(o.machines[1], other, "is taking the place of")
		o.replace(at, old, heir)
		refused(old, other, "replaced already")
	})
}

// Promises: replace-1.
func TestAVoterIsReplacedBesideAStandbyWhichThenTakesOver(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		at, old := r.primary.machines[0], r.primary.machines[2]
		heir := o.newHeir("", spareAfter)
		heir.config.Region, heir.config.Follow = old.config.Region, []string{at.PeerURL()}
		o.start(heir)
		o.read(o.write(at), heir)
		o.crash(old)
		o.awaitHeir(at, old, heir)
		o.start(old)
		o.awaitReadReplica(old, o.write(at))
		r.promote()
		o.awaitVoters(r.standby.machines...)
		o.awaitReadReplica(heir, o.write(at))
	})
}

// On empty disks, the three would bootstrap another cluster beside a majority of heirs.
//
// Promises: join-2.
func TestVotersThatCouldBootstrapAreNotReplacedDownToAMinority(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.dropStoreID()
		o.install(torture.Load{})
		stays, lost := o.machines[1], o.machines[2]
		o.replaceRunning(o.machines[0])
		spare := o.startHeir("", spareAfter)
		o.crash(lost)
		o.awaitNews(spare, "--initial-cluster-state existing")
		err := o.call(func(ctx context.Context) error {
			_, err := tryReplace(ctx, stays, lost, spare)
			return err
		})
		o.require(strings.Contains(fmt.Sprint(err), "a second cluster"), "the command gives %v", err)

		o.crash(stays)
		o.must(stays.StartAsExisting())
		o.awaitHeir(stays, lost, spare)
	})
}

// Promises: replace-2.
func TestReplacedVotersFindTheStoreThoughNoneWhomTheyKnowStillVotes(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		away, heir := o.machines[2], o.startHeir("", 0)
		earlier := picturesOf(o.machines[:2])
		o.crash(away)
		o.replace(heir, away, heir)
		o.replaceRunning(o.machines[:2]...)
		saved := o.write(heir)
		allFollow := func(machines ...*machine) {
			o.start(machines...)
			for _, m := range machines {
				o.awaitReadReplica(m, saved)
			}
		}
		allFollow(away)
		for _, p := range earlier {
			o.revertUnseen(p)
		}
		allFollow(o.machines[:2]...)
		o.wipe(o.machines...)
		allFollow(o.machines...)
	})
}

// Promises: replace-3.
func TestNoSpareActsForAMemberThatOnlyTheLeaderDoesNotHear(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		leader, unheard := o.machines[0], o.machines[2]
		o.startHeir("", 2*spareAfter)
		o.makeLeader(leader, o.voters())
		o.connect([]*machine{leader}, []*machine{unheard}, cluster.Link{Cut: cluster.BlackHole})
		for range 4 { // short outages do not add up
			o.crash(unheard)
			time.Sleep(spareAfter)
			o.start(unheard)
			time.Sleep(spareAfter)
		}
		o.requireMembers(o.machines...)
	})
}

func TestAMemberThatIsAddedAtAReplacedVotersAddressExitsOnceRemoved(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		again := o.machines[0]
		at := o.replaceRunning(again)[0]
		o.wipe(again)
		o.await(at, "add a member", func(ctx context.Context) error { return tryAdd(ctx, at, again.PeerURL(), false) })
		o.start(again)
		o.remove(at, again)
		o.await(again, "exit", func(context.Context) error {
			if again.Running() {
				return errors.New("it runs")
			}
			return nil
		})
	})
}

// Its place has had too many holders since to list it.
//
// Promises: replace-4.
func TestAVoterThatReturnsAfterManyReplacementsKeepsItsDisk(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		away := o.replaceRunning(o.machines[2])[0]
		before := o.write(away)
		holder := away
		for range 9 {
			heir := o.startHeir("", 0)
			o.crash(holder)
			o.replace(heir, holder, heir)
			holder = heir
		}
		o.start(away)
		o.awaitReadReplica(away, o.write(holder))
		o.requireKept(away, before)
	})
}

func TestAcceptedVotersSayThatTheirSettingsListAReplacedOne(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		heir := o.replaceRunning(o.machines[2])[0]
		time.Sleep(5 * time.Second) // for the old voter to enrol as a read replica
		o.crash(heir)
		o.accept(o.machines...)
		o.start(o.machines...)
		waiting := o.machines[0]
		time.Sleep(foundingTime)
		reason := waiting.process.Load().replica.Load().Self().Obstacle()
		o.require(strings.Contains(fmt.Sprint(reason), "but as a read replica"), "it says: %v", reason)
	})
}
