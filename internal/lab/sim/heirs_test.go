//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/report"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// self is nil while the machine's replica is closed.
func (m *machine) self() *report.Self {
	if r := m.process.Load().replica.Load(); r != nil {
		return r.Self()
	}
	return nil
}

func (m *machine) runsAsMember() bool {
	self := m.self()
	return self != nil && self.Node != nil
}

// startHeirOf returns a read replica that has caught up. It has a voter's token and region, and one seed.
func (o operator) startHeirOf(old *machine, seed string) *machine {
	m := o.newHeir("", 0)
	m.config.Token, m.config.Region, m.config.Follow = old.config.Token, old.config.Region, []string{seed}
	o.start(m)
	o.read(o.write(m), m)
	return m
}

// startAtAddressOf gives a retired machine's peer URL to another, which starts a cluster of its own.
func (o operator) startAtAddressOf(retired, stranger *machine) {
	o.network.reassign(stranger, retired.PeerURL())
	stranger.moveTo(retired.PeerURL())
	stranger.config.InitialCluster = foundersOf(stranger)
	o.start(stranger)
	o.write(stranger)
}

// Promises: join-7, replace-2.
func TestAnEmptiedHeirRejoinsThoughAnotherClusterHasTheAddressThatItFollows(t *testing.T) {
	for name, story := range map[string]struct {
		storeID       bool
		token, region string
	}{
		"another store":                {},
		"another store, with tokens":   {token: "production"},
		"a trial restore":              {storeID: true},
		"a trial restore, in a region": {storeID: true, region: "east"},
	} {
		t.Run(name, func(t *testing.T) {
			playStory(t, 0, func(o operator) {
				if !story.storeID {
					o.dropStoreID()
				}
				for _, m := range o.machines {
					m.config.Token, m.config.Region = story.token, story.region
				}
				o.install(torture.Load{})
				path, _ := o.backUp()
				old, stranger := o.machines[2], o.newMachine("stranger")
				heir := o.startHeirOf(old, old.PeerURL())
				o.crash(old)
				o.replace(heir, old, heir)
				if story.storeID {
					o.restore(path, backup.Options{}, stranger)
				} else if story.token != "" {
					stranger.config.Token = "staging"
				}
				o.startAtAddressOf(old, stranger)

				saved := o.write(heir)
				o.wipe(heir)
				o.start(heir)
				o.read(saved, heir)
				o.awaitVoters(heir)
			})
		})
	}
}

// stopHeirBesideTrial stops all voters, after the one address that an heir follows has passed to a trial restore.
// That lacks the write.
func (o operator) stopHeirBesideTrial() (others []*machine, heir *machine, saved marker) {
	o.install(torture.Load{})
	path, _ := o.backUp()
	others, old, trial := o.machines[:2], o.machines[2], o.newMachine("trial")
	heir = o.startHeirOf(old, old.PeerURL())
	o.crash(old)
	o.replace(heir, old, heir)
	o.restore(path, backup.Options{}, trial)
	o.startAtAddressOf(old, trial)
	saved = o.write(heir)
	o.crash(others[0], others[1], heir)
	return others, heir, saved
}

// Promises: join-7.
func TestAnEmptiedHeirAnswersFromNoTrialRestoreWhileItsClusterIsDown(t *testing.T) {
	playStory(t, 0, func(o operator) {
		others, heir, saved := o.stopHeirBesideTrial()
		o.wipe(heir)
		o.start(heir)
		o.watchFor(foundingTime, saved, heir)
		o.start(others...)
		o.read(saved, heir)
		o.awaitVoters(heir)
	})
}

func TestAnHeirOnANewMachineAnswersFromNoTrialRestoreWhileItsClusterIsDown(t *testing.T) {
	playStory(t, 0, func(o operator) {
		_, heir, saved := o.stopHeirBesideTrial()
		o.wipe(heir)
		heir.counters.empty()
		o.start(heir)
		knownbug.Fails(t, o.try(func() { o.watchFor(foundingTime, saved, heir) }))
	})
}

// requireStopAndEmpty requires a replica that two clusters claim to serve neither, and then does as its log says.
func (o operator) requireStopAndEmpty(m *machine, saved marker) {
	time.Sleep(yieldTime)
	o.require(!o.watchFor(3*foundingTime, saved, m), "%s has changed its cluster by itself", m.name)
	o.require(m.self().Healthy(read.Serializable) != nil, "%s is healthy", m.name)
	o.require(tryPut(o.ctx, m, callTimeout) != nil, "%s takes a write", m.name)
	o.wipe(m)
	o.start(m)
}

// Promises: join-7.
func TestAnOldLeaderTakesNoReplicaFromARestoredCluster(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		others, heir, restored := o.machines[:2], o.replaceRunning(o.machines[2])[0], o.newMachine("restored")
		path, _ := o.backUp()
		o.crash(append(o.voters(), heir)...)
		saved := o.restoreOnSome(path, []*machine{restored})
		heir.config.Follow = []string{restored.PeerURL()}
		o.wipe(heir)
		o.start(heir)
		o.read(saved, heir)
		o.start(others...)
		o.watchFor(2*foundingTime, saved, heir)
		o.wipe(heir)
		o.start(heir)
		o.watchFor(2*foundingTime, saved, heir)
		o.crash(others...)
		o.read(saved, heir)
	})
}

// An empty disk on a new machine cannot know better until its cluster is back. One that it has quarantined does.
//
// Promises: join-7, replace-2.
func TestAnHeirThatStartsBeforeItsPeersDoesNotStayWithATrialRestore(t *testing.T) {
	for name, copied := range map[string]bool{"empty": false, "a copy": true} {
		t.Run(name, func(t *testing.T) {
			playStory(t, 0, func(o operator) {
				others, heir, saved := o.stopHeirBesideTrial()
				if copied {
					o.must(heir.picture().RestoreCopy())
					o.start(heir)
					o.watchFor(foundingTime, saved, heir)
				} else {
					o.wipe(heir)
					heir.counters.empty()
					o.start(heir)
					time.Sleep(foundingTime)
				}
				o.start(others...)
				o.read(saved, others...)
				if !copied {
					o.requireStopAndEmpty(heir, saved)
				}
				o.read(saved, heir)
				o.awaitVoters(heir)
			})
		})
	}
}

// stopRegionBesideTrial stops all voters, and empties the first. They have a region, and follow a trial restore.
func (o operator) stopRegionBesideTrial() (early *machine, others []*machine, saved marker) {
	trial, early, others := o.newMachine("trial"), o.machines[0], o.machines[1:]
	for _, m := range o.machines {
		m.config.Region, m.config.Follow = "east", []string{trial.PeerURL()}
		m.config.InitialCluster = foundersOf(o.machines...)
	}
	o.install(torture.Load{})
	path, _ := o.backUp()
	o.restoreOnSome(path, []*machine{trial})
	saved = o.write(early)
	o.crash(o.machines...)
	o.wipe(early)
	return early, others, saved
}

// Promises: join-7.
func TestAnEmptiedVoterWithARegionAnswersFromNoTrialRestore(t *testing.T) {
	playStory(t, 0, func(o operator) {
		early, others, saved := o.stopRegionBesideTrial()
		o.start(early)
		o.watchFor(foundingTime, saved, early)
		o.start(others...)
		o.resume(others[0])
		o.read(saved, early)
	})
}

// With a region, any voter's empty disk on a new machine follows a cluster in which it has no place.
//
// Promises: join-7.
func TestAVoterWithARegionDoesNotStayWithATrialRestore(t *testing.T) {
	playStory(t, 0, func(o operator) {
		early, others, saved := o.stopRegionBesideTrial()
		early.counters.empty()
		o.start(early)
		time.Sleep(foundingTime)
		o.start(others...)
		o.resume(others[0])
		o.requireStopAndEmpty(early, saved)
		o.read(saved, early)
	})
}

// Promises: join-7.
func TestAnEmptyReadReplicaFollowsNoStoreWithAnotherToken(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.dropStoreID()
		for _, m := range o.machines {
			m.config.Token = "staging"
		}
		o.install(torture.Load{})
		saved, reader := o.write(o.machines[0]), o.newReadReplica("reader")
		reader.config.Token = "production"
		o.start(reader)
		o.require(!o.watchFor(foundingTime, saved, reader), "it follows the other store")
		reader.config.Token = "staging"
		o.restart(reader)
		o.read(saved, reader)
	})
}

// Promises: replace-2.
func TestAnEmptiedHeirRejoinsThoughNobodyKnowsTheAddressThatItFollows(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		old, relay := o.machines[2], o.startHeir("", 0)
		heir := o.startHeirOf(old, relay.PeerURL())
		o.crash(old)
		o.replace(heir, old, heir)
		o.crash(relay)
		saved := o.write(heir)
		o.wipe(heir)
		o.start(heir)
		o.read(saved, heir)
		o.awaitVoters(heir)
	})
}

// Promises: read-5.
func TestAnEmptiedHeirIsHealthyOnlyOnceItVotes(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		heir := o.replaceRunning(o.machines[2])[0]
		o.wipe(heir)
		o.start(heir)
		o.until(heir, "pass a health check", func() bool {
			self := heir.self()
			return self != nil && self.Healthy(read.Serializable) == nil
		})
		o.require(heir.runsAsMember(), "it is healthy as a read replica")
	})
}

// Promises: replace-2.
func TestAnEmptiedStandbyFindsTheStoreThroughReplacedVoters(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		heirs, emptied := r.replaceVoters(), r.standby.machines[0]
		saved := o.write(heirs[0])
		o.wipe(emptied)
		o.start(emptied)
		o.awaitReadReplica(emptied, saved)
	})
}

// replaceVoters gives the place of each of the primary's machines to a new one, and returns those.
func (t *twoRegions) replaceVoters() (heirs []*machine) {
	for _, old := range t.primary.machines {
		heir := t.startHeirOf(old, old.PeerURL())
		t.replace(heir, old, heir)
		t.awaitReadReplica(old, t.write(heir))
		heirs = append(heirs, heir)
	}
	return heirs
}

// The first voters are restored, so the two that were voting come back as read replicas.
func TestAReadReplicaFollowsARestoreThatMakesItsVotersReadReplicas(t *testing.T) {
	playStory(t, 1, func(o operator) {
		o.install(torture.Load{})
		reader, heirs := o.machines[3], o.replaceRunning(o.machines[1:3]...)
		path, saved := o.backUp()
		undone := o.write(reader)
		o.read(undone, reader)
		o.wipe(heirs...)
		o.restore(path, backup.Options{}, o.voters()...)
		o.refound(saved, undone)
		o.start(heirs...)
		o.read(o.write(o.machines[0]), reader)
	})
}

// Promises: replace-2.
func TestAReplacedVoterFollowsARestoreBeforeItHasPutItsOldDiskAway(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		old, heir := o.machines[2], o.startHeir("", 0)
		o.crash(old)
		o.replace(heir, old, heir)
		path, _ := o.backUp()
		// The old disk's first rename puts it aside, and the second brings in the next.
		old.misbehave(fault.Rule{Step: "rejoin.rename", Action: fault.Die, Skip: 2})
		o.start(old)
		<-old.Exited()
		old.disk.setPlan(fault.Plan{})

		heir.config.Follow = nil
		saved := o.restoreOnSome(path, []*machine{o.machines[0], o.machines[1], heir})
		o.start(old)
		o.awaitReadReplica(old, saved)
		o.restart(old)
		o.awaitReadReplica(old, saved)
	})
}

// Each round cuts the power a little later.
//
// Promises: reboot-3, replace-1.
func TestAReplacementGoesOnByItselfAfterAPowerCutAtAnyStep(t *testing.T) {
	const slowness = 200 * time.Millisecond
	for round := range 12 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			playStory(t, 0, func(o operator) {
				o.install(torture.Load{})
				leader, old, heir := o.machines[0], o.machines[2], o.startHeir("", 0)
				o.makeLeader(leader, o.voters())
				saved, all := o.write(leader), append(o.voters(), heir)
				for _, m := range o.machines[1:] {
					m.misbehave(fault.Rule{Step: "log.sync", Action: fault.Slow, Delay: slowness})
				}
				o.beginReplacement(leader, old, heir)
				time.Sleep(time.Duration(round) * slowness)
				o.reboot(all...)
				for _, m := range all {
					m.disk.setPlan(fault.Plan{})
				}
				o.start(all...)
				o.read(saved, all...)
				o.awaitHeir(leader, old, heir)
			})
		})
	}
}

func TestASpareThatCannotDialTheVotersIsPassedOver(t *testing.T) {
	playStory(t, 1, func(o operator) {
		o.install(torture.Load{})
		at, lost, relay := o.machines[0], o.machines[2], o.machines[3]
		first, second, sound := o.newHeir("", spareAfter), o.newHeir("", spareAfter), o.newHeir("", spareAfter)
		first.config.Name, second.config.Name = "a spare", "another spare" // which rank first
		for _, m := range []*machine{first, second} {
			m.config.Follow = []string{relay.PeerURL()}
			for _, voter := range o.voters() {
				o.network.update(func() { o.network.wire(m, voter).noDials = true })
			}
		}
		o.start(first, second, sound)
		o.read(o.write(at), first, second, sound)
		o.crash(lost)
		time.Sleep(2 * spareAfter)
		o.awaitHeir(at, lost, sound)
	})
}

func TestASpareWhoseDiskHangsAsALearnerIsPassedOver(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		at, lost, hung := o.machines[0], o.machines[2], o.startHeir("", spareAfter)
		o.beginSlowSpare(hung, lost)
		hung.openTime.Store(int64(time.Second))
		o.until(hung, "become a member", hung.runsAsMember)
		hung.misbehave(fault.Rule{Step: "log.sync", Action: fault.Slow, Delay: time.Hour})
		o.awaitHeir(at, lost, o.startHeir("", spareAfter))
	})
}
