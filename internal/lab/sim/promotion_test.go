//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// stagger stops the primary once the standby's first machine is ahead of its second, and so on. It returns the last write of each.
func (t *twoRegions) stagger() []marker {
	west := t.standby.machines
	last := make([]marker, len(west))
	for i, m := range slices.Backward(west) {
		last[i] = t.write(t.primary.machines[0])
		t.read(last[i], west[:i+1]...)
		time.Sleep(2 * time.Second) // until they have synced it
		t.connect([]*machine{m}, except(t.machines, m), cluster.Link{Cut: cluster.Reset})
	}
	t.crash(t.primary.machines...)
	time.Sleep(5 * time.Second)
	t.connect(t.machines, t.machines, cluster.Link{})
	return last
}

// tryForce gives the order once, and names nobody.
func (t *twoRegions) tryForce(at *machine) error {
	ctx, cancel := context.WithTimeout(t.ctx, 10*time.Second)
	defer cancel()
	_, err := tryOrder(ctx, at, region.Order{Verb: region.Force, Region: t.standby.name})
	return err
}

func (t *twoRegions) forceAll() {
	at := t.standby.machines[1]
	t.await(at, "take the order", func(context.Context) error { return t.tryForce(at) })
}

// requireRefusal requires an order to be refused, and before long for want of a machine.
func (t *twoRegions) requireRefusal(at, wanted *machine) {
	t.await(at, "say what it waits for", func(context.Context) error {
		err := t.tryForce(at)
		if err == nil {
			t.must(fmt.Errorf("the promotion goes on without %s, which nobody has given up", wanted.name))
		} else if strings.Contains(err.Error(), wanted.name) && strings.Contains(err.Error(), "--give-up") {
			return nil
		}
		return err
	})
}

func (t *twoRegions) keptRevision(at *machine) int64 {
	takeover, _ := t.order([]*machine{at}, region.Order{Verb: region.Status}).LastTakeover()
	return takeover.Kept
}

func hasSetAside(m *machine) bool {
	return datadir.Disk(filepath.Join(m.DataDir(), "doubted")).Exists() || keptDisks([]*machine{m})[0] > 0
}

func (o operator) until(m *machine, what string, holds func() bool) {
	for end := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			o.must(fmt.Errorf("%s did not %s", m.name, what))
		}
	}
}

func (m *machine) misbehave(rule fault.Rule) { m.disk.setPlan(fault.Plan{Rules: []fault.Rule{rule}}) }

func TestForcedPromotionWaitsForTheBestDiskThoughItIsSlow(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		west[0].misbehave(fault.Rule{Step: "identity.*", Action: fault.Slow, Delay: 1200 * time.Millisecond})
		r.forceAll()
		r.read(last[0], west[1])
	})
}

func TestForcedPromotionDoesNotGiveUpASilentReplica(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		west[0].Pause()
		r.requireRefusal(west[1], west[0])
		west[0].Resume()
		r.forceAll()
		r.read(last[0], west...)
	})
}

// Promises: region-2.
func TestForcedPromotionDoesNotGiveUpAStoppedReplica(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		r.must(west[0].Terminate(r.ctx))
		time.Sleep(5 * time.Second) // until its machine refuses every call
		r.requireRefusal(west[1], west[0])
		r.start(west[0])
		r.forceAll()
		r.read(last[0], west...)
	})
}

func TestRepeatedOrderKeepsAFounderWhosePortsAreClosed(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		west[0].openTime.Store(int64(30 * time.Second))
		r.forceAll()
		time.Sleep(5 * time.Second)
		r.requireRefusal(west[2], west[0])
		r.read(last[0], west...)
	})
}

func TestForcedPromotionNamesAHungDiskAndCanGoWithoutIt(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		west[2].misbehave(fault.Rule{Step: "*", Action: fault.Stall})
		r.requireRefusal(west[1], west[2])
		r.requireRefusal(west[2], west[2])
		r.force(r.standby, west[:2])
		r.read(last[0], west[:2]...)
	})
}

func TestFounderTakesItsDiskBackIfTheBetterOneIsGivenUp(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		r.connect(west[:1], west[2:], cluster.Link{Cut: cluster.Reset}) // so only the second best hears all
		r.forceAll()
		r.until(west[1], "give way", func() bool { return hasSetAside(west[1]) })
		r.crash(west[0])
		if loss := r.force(r.standby, west[1:]).Loss; loss.Revision != last[1].revision {
			r.must(fmt.Errorf("the order keeps revision %d, and the best disk that is left has %d", loss.Revision, last[1].revision))
		}
		r.requireTakeover(west[2], last[1], last[0].revision)
	})
}

func TestReadReplicasLeaveAnOldPrimaryThatStillWorks(t *testing.T) {
	playStory(t, 4, func(o operator) {
		r := o.layOutRegions()
		west, plain := r.standby.machines[:3], r.standby.machines[3]
		r.standby.machines = west
		for _, m := range west {
			m.config.InitialCluster = foundersOf(west...)
		}
		r.install(torture.Load{})
		r.order(r.primary.machines, region.Order{Verb: region.Register, Region: r.standby.name, Replicas: []string{west[0].name, west[1].name, west[2].name}})
		kept := r.writeEverywhere()
		r.crash(west[2])
		r.connect(west[:2], append([]*machine{plain}, r.primary.machines...), cluster.Link{Cut: cluster.BlackHole})
		r.force(r.standby, west[:2])
		saved := r.requireTakeover(west[0], kept, kept.revision)

		r.start(west[2])
		r.read(saved, west[2])
		r.connect(west, []*machine{plain}, cluster.Link{})
		time.Sleep(10 * time.Second)
		r.read(saved, plain)
	})
}

func TestOldPrimaryKeepsItsDisksUntilTheNewOneHasFiles(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		for _, m := range west[1:] {
			m.misbehave(fault.Rule{Step: "stage.sync", Action: fault.Stall})
		}
		r.forceAll()
		time.Sleep(foundingTime)
		r.start(r.primary.machines...)
		time.Sleep(yieldTime)
		r.wipe(west[0])
		time.Sleep(yieldTime)
		if slices.ContainsFunc(r.primary.machines, hasSetAside) {
			r.must(errors.New("the old primary has yielded to a cluster with one file"))
		}
		r.read(last[0], r.primary.machines...)
	})
}

func TestPromotionDoesNotCountUncommittedEntriesAsKept(t *testing.T) {
	playStory(t, 5, func(o operator) {
		r := o.startRegions()
		east, west := r.primary, r.standby.machines
		r.promote()
		r.crash(west[4])
		r.until(west[3], "get a vote", func() bool { // etcd's list shows a member that is to vote as a voter
			return slices.ContainsFunc(r.order(east.machines, region.Order{Verb: region.Status}).Replicas, func(replica region.Replica) bool {
				return replica.Name == west[3].name && replica.Role == region.Voter
			})
		})
		time.Sleep(time.Second)
		leader := r.leaderAmong(east.machines)
		kept := r.write(leader)
		r.link(cluster.Link{Cut: cluster.BlackHole})
		_ = tryPut(r.ctx, leader, time.Second) // it reaches only a minority
		r.read(kept, west[0])
		lost := r.write(west[0])
		r.crash(west[:4]...)

		r.force(east, east.machines)
		r.requireTakeover(leader, kept, lost.revision)
		if said := r.keptRevision(leader); said != kept.revision {
			r.must(fmt.Errorf("revision %d is kept and %d is lost, but the record says %d", kept.revision, lost.revision, said))
		}
	})
}

func TestNobodyWaitsAfterARebootForAReplicaThatMissedAPromotion(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		last, west := r.stagger(), r.standby.machines
		r.crash(west[2])
		r.force(r.standby, west[:2])
		saved := r.requireTakeover(west[1], last[0], last[0].revision)
		r.reboot(west[:2]...)
		r.start(west[:2]...)
		r.read(saved, west[:2]...)
		r.awaitProven(west[:2]...)
		r.start(west[2])
		r.read(saved, west...)
	})
}

func TestReadReplicaThatMissedTheRegistrationFindsThePromotedRegion(t *testing.T) {
	playStory(t, 4, func(o operator) {
		r := o.layOutRegions()
		west, plain := r.standby.machines[:3], r.standby.machines[3]
		r.standby.machines, plain.config.Region, plain.config.InitialCluster = west, "", foundersOf(plain)
		for _, m := range west {
			m.config.InitialCluster = foundersOf(west...)
		}
		r.install(torture.Load{})
		r.writeEverywhere()
		r.crash(plain)
		r.order(r.primary.machines, region.Order{Verb: region.Register, Region: r.standby.name, Replicas: []string{west[0].name, west[1].name, west[2].name}})
		kept := r.write(west[0])
		r.read(kept, west...)
		r.crash(r.primary.machines...)
		r.force(r.standby, west)
		saved := r.requireTakeover(west[0], kept, kept.revision)
		r.start(r.primary.machines...)
		r.read(saved, r.primary.machines...)

		r.start(plain)
		r.read(saved, plain)
	})
}
