//go:build !race

package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Promises: region-2.
func TestSoleVoterThatIsRevertedToBeforeItsStandbyYieldsToAForcedPromotion(t *testing.T) {
	playSeeded(t, 1, 1, 1, func(o operator) {
		r := o.layOutRegions()
		r.install(torture.Load{})
		old := r.primary.machines[0]
		before := old.picture()
		r.register()
		kept := r.writeEverywhere()
		r.crash(old)
		r.force(r.standby, r.standby.machines)
		saved := r.requireTakeover(r.standby.machines[0], kept, kept.revision)

		r.must(before.RollBack())
		old.counters.empty()
		r.start(old)
		time.Sleep(10 * yieldTime)
		var found bool
		r.await(old, "answer a read", func(ctx context.Context) (err error) {
			found, err = has(ctx, old, saved)
			return err
		})
		var fault error
		if !found {
			fault = errors.New("the old primary answers without the new one's write")
		}
		knownbug.Fails(t, fault)
	})
}
