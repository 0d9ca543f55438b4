//go:build !race

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
)

// Promises: region-2.
func TestSoleVoterThatIsRevertedToBeforeItsStandbyYieldsToAForcedPromotion(t *testing.T) {
	for name, story := range map[string]struct{ hadAStandby, cutOff, oldSettings bool }{
		"within reach":                {},
		"cut off at first":            {cutOff: true},
		"with its settings":           {oldSettings: true},
		"to between two standbys":     {hadAStandby: true},
		"to between two, and cut off": {hadAStandby: true, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeded(t, 1, 1, 1, func(o operator) {
				r := o.layOutRegions()
				r.install(torture.Load{})
				if story.hadAStandby {
					r.register()
					r.order(r.primary.machines, region.Order{Verb: region.Unregister, Region: r.standby.name})
				}
				old := r.primary.machines[0]
				before := old.picture()
				r.register()
				kept := r.writeEverywhere()
				r.crash(old)
				r.force(r.standby, r.standby.machines)
				saved := r.requireTakeover(r.standby.machines[0], kept, kept.revision)

				r.must(before.RollBack())
				old.counters.empty()
				if story.oldSettings {
					old.config.Follow = nil
				} else if story.cutOff {
					r.link(cluster.Link{Cut: cluster.Reset})
				}
				r.start(old)
				if story.cutOff {
					r.write(old)
					r.link(cluster.Link{Delay: betweenRegions})
				}
				if story.cutOff || story.oldSettings {
					time.Sleep(yieldTime)
				}
				r.read(saved, old)
			})
		})
	}
}

// Promises: region-3.
func TestOneRevertedVoterOfThreeYieldsToNoUnregisteredStandby(t *testing.T) {
	playSeeded(t, 1, 3, 1, func(o operator) {
		r := o.layOutRegions()
		r.install(torture.Load{})
		east := r.primary.machines
		before := east[2].picture()
		r.register()
		kept := r.writeEverywhere()
		r.link(cluster.Link{Cut: cluster.Reset})
		r.order(east, region.Order{Verb: region.Unregister, Region: r.standby.name})
		r.force(r.standby, r.standby.machines)
		r.requireTakeover(r.standby.machines[0], kept, kept.revision)
		saved := r.write(east[0])
		r.read(saved, east...)
		r.crash(east[2])
		r.must(before.RollBack())
		r.link(cluster.Link{Delay: betweenRegions})
		r.start(east[2])
		time.Sleep(yieldTime)
		r.read(saved, east...)
	})
}

// Promises: region-2, fork-5.
func TestVotersThatAreAllRevertedToBeforeTheirStandbyGiveWayToIt(t *testing.T) {
	for name, story := range map[string]struct{ forced, hadAStandby, cutOff bool }{
		"switched":                  {},
		"switched, and cut off":     {cutOff: true},
		"switched, and between two": {hadAStandby: true},
		"forced":                    {forced: true},
		"forced, and cut off":       {forced: true, cutOff: true},
		"forced, and between two":   {forced: true, hadAStandby: true},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeded(t, 1, 3, 1, func(o operator) {
				r := o.layOutRegions()
				r.install(torture.Load{})
				east, west := r.primary.machines, r.standby.machines
				if story.hadAStandby {
					r.register()
					r.order(east, region.Order{Verb: region.Unregister, Region: r.standby.name})
				}
				r.writeEverywhere()
				var reverts []func() error
				for _, m := range east {
					reverts = append(reverts, m.picture().RollBack)
				}
				r.register()
				if kept := r.writeEverywhere(); story.forced {
					r.crash(east...)
					r.force(r.standby, west)
					r.requireTakeover(west[0], kept, kept.revision)
				} else {
					r.promote()
					r.awaitRest()
					r.crash(east...)
				}
				saved := r.write(west[0])

				for i, m := range east {
					r.must(reverts[i]())
					m.counters.empty()
				}
				if story.cutOff {
					r.link(cluster.Link{Cut: cluster.Reset})
				}
				r.start(east...)
				if story.cutOff {
					r.write(east[0])
					r.link(cluster.Link{Delay: betweenRegions})
					time.Sleep(yieldTime)
				}
				if story.cutOff && !story.forced { // one cluster has two histories, each with a write of its own
					r.await(west[0], "take a resume", func(ctx context.Context) error {
						return datadir.Resume(ctx, west[0].DataDir())
					})
				}
				r.read(saved, east...)
				r.read(r.write(east[0]), west...)
			})
		})
	}
}
