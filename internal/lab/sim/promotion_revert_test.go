//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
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
