//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// leaveWritesOn has a rollback take some acknowledged writes from all but the primary's first machine.
// That one is left down, and knows all but the last to be committed. It returns the first.
func (t *twoRegions) leaveWritesOn(writes int) (holder *machine, lost marker) {
	holder, reverted, behind := t.primary.machines[0], t.primary.machines[1], t.primary.machines[2]
	t.makeLeader(reverted, t.primary.machines)
	t.crash(behind)
	t.crash(t.standby.machines...)
	time.Sleep(time.Second)
	earlier := reverted.picture()
	lost = t.write(reverted)
	for range writes - 1 {
		t.write(reverted)
	}
	t.crash(holder)
	t.revertUnseen(earlier)
	t.start(reverted, behind)
	t.resume(reverted)
	t.start(t.standby.machines...)
	return holder, lost
}

// It learns of that from the standby, before it has greeted any member.
//
// Promises: replace-4.
func TestAVoterThatIsRemovedBesideAStandbyGivesUpNoLostWrite(t *testing.T) {
	for name, story := range map[string]struct {
		writes   int
		replaced bool
	}{
		"replaced":                              {3, true},
		"replaced, and never told of a commit":  {1, true},
		"switched, and never told of a commit":  {1, false},
		"switched away from its history's loss": {3, false},
	} {
		t.Run(name, func(t *testing.T) {
			playStory(t, 3, func(o operator) {
				r := o.startRegions()
				holder, lost := r.leaveWritesOn(story.writes)
				at := r.primary.machines[1]
				if story.replaced {
					o.replace(at, holder, o.startHeirOf(holder, at.PeerURL()))
				} else {
					r.order([]*machine{at}, region.Order{Verb: region.Promote, Region: r.standby.name})
					at = r.standby.machines[0]
					r.until(at, "finish the switch", func() bool {
						return r.order([]*machine{at}, region.Order{Verb: region.Status}).Primary.Name == r.standby.name &&
							!r.order([]*machine{at}, region.Order{Verb: region.Status}).Switching
					})
				}
				saved := o.write(at)
				time.Sleep(2 * time.Second) // for the standby to hear of it
				o.start(holder)
				if story.writes > 1 {
					o.awaitConflict(holder, at)
				}
				o.choose(at, saved, at, holder)
				o.requireKept(holder, lost)
			})
		})
	}
}

// forceWithoutPrimary stops the primary and promotes the standby. It returns the old primary's machines.
func (t *twoRegions) forceWithoutPrimary() (old []*machine) {
	kept, old := t.writeEverywhere(), t.primary.machines
	t.crash(old...)
	t.force(t.standby, t.standby.machines)
	t.primary, t.standby = t.standby, t.primary
	t.requireTakeover(t.primary.machines[0], kept, kept.revision)
	return old
}

// No voter of the old primary may answer from its old disk even once.
//
// Promises: region-2.
func TestAnOldPrimaryThatStartsWithinReachServesNobodyWhereverTheNewVotersAre(t *testing.T) {
	for name, move := range map[string]func(r *twoRegions) *machine{
		"they have stayed": func(r *twoRegions) *machine { return r.primary.machines[0] },
		"they were replaced": func(r *twoRegions) *machine {
			heir := r.replaceVoters()[0]
			r.crash(r.primary.machines...)
			return heir
		},
		"others were added": func(r *twoRegions) *machine {
			first, added := r.primary.machines[0], r.newMachine("added")
			added.config.Region, added.config.InitialCluster = first.config.Region, foundersOf(first, added)
			r.add(first, added)
			r.awaitVoters(added)
			r.remove(added, first)
			r.crash(first)
			return added
		},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeded(t, 1, 3, 1, func(o operator) {
				r := o.startRegions()
				old := r.forceWithoutPrimary()
				saved := o.write(move(r))
				o.start(old...)
				o.watchFor(2*yieldTime, saved, old...)
				o.read(saved, old...)
			})
		})
	}
}

// Promises: region-3.
func TestAPrimaryYieldsToNoHeirsOfAStandbyThatItHasRegisteredAnew(t *testing.T) {
	playSeeded(t, 1, 3, 1, func(o operator) {
		r := o.startRegions()
		east, stale := r.primary.machines, r.standby.machines[0]
		kept := r.writeEverywhere()
		r.link(cluster.Link{Cut: cluster.Reset})
		anew := o.startHeirOf(stale, east[0].PeerURL())
		r.order(east, region.Order{Verb: region.Register, Region: r.standby.name, Replicas: []string{anew.name}})
		r.force(r.standby, r.standby.machines)
		r.requireTakeover(stale, kept, kept.revision)
		saved := o.write(east[0])
		r.link(cluster.Link{})
		o.crash(anew)
		time.Sleep(2 * yieldTime)
		o.read(saved, east...)
	})
}

func (t *twoRegions) setDials(from, to site, allowed bool) {
	t.network.update(func() {
		for _, m := range from.machines {
			for _, other := range to.machines {
				t.network.wire(m, other).noDials = !allowed
			}
		}
	})
}

// Promises: region-2.
func TestTwoForcedRegionsStopUntilAnOperatorChoosesEither(t *testing.T) {
	for name, story := range map[string]struct {
		chosen int
		// oneWay keeps the later region from asking. To the earlier it is then like one on release 6, which asks in vain.
		oneWay bool
	}{"the earlier": {0, false}, "the later": {1, false}, "only one can dial": {0, true}} {
		chosen := story.chosen
		t.Run(name, func(t *testing.T) {
			playStory(t, 3, func(o operator) {
				r := o.startRegions()
				kept, sites := r.writeEverywhere(), []site{r.primary, r.standby}
				r.promote()
				last := sites[1].machines[2]
				r.until(last, "get a vote", func() bool { return last.runsAsMember() && !last.self().Status().Learner })
				r.link(cluster.Link{Cut: cluster.BlackHole})
				time.Sleep(foundingTime)
				var saved []marker
				for _, s := range sites {
					r.force(s, s.machines)
					saved = append(saved, r.requireTakeover(s.machines[0], kept, kept.revision))
				}
				absent := sites[1-chosen].machines[2]
				o.read(saved[1-chosen], absent)
				r.setDials(sites[1], sites[0], !story.oneWay)
				r.link(cluster.Link{Delay: betweenRegions})
				time.Sleep(yieldTime)
				o.awaitConflict(r.machines...)
				r.setDials(sites[1], sites[0], true)
				o.restart(absent)
				r.primary, r.standby = sites[chosen], sites[1-chosen]
				r.chooseRegion(saved[chosen])
				o.requireKept(absent, saved[1-chosen])
				r.awaitRest()
			})
		})
	}
}

// Promises: replace-1.
func TestARegionThatIsLostInAReplacementReturnsWithOneVoterForEachPlace(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		at, old := r.primary.machines[0], r.primary.machines[2]
		heir := o.startHeirOf(old, at.PeerURL())
		heir.openTime.Store(int64(time.Minute))
		o.beginReplacement(at, old, heir)
		time.Sleep(time.Second)
		o.crash(heir)
		o.start(r.forceWithoutPrimary()...)
		r.awaitRest()
		r.promote()
		r.awaitRest()
	})
}
