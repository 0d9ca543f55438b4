package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
)

func (f *fleet) wrongCount(want int) error {
	if got := f.leases(); got != want {
		return fmt.Errorf("there are %d leases, want %d", got, want)
	}
	return nil
}

func TestAHoldGoesOnAfterARestartIfMachinesThatWereNotDueStayAway(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const away, ttl = fleetSize / 4, 4 * time.Minute
		for id := int64(fleetSize + 1); id <= fleetSize+away; id++ {
			f.grant(id, int64(ttl/time.Second))
			f.apply(state.KeepAlives([]state.KeepAlive{{ID: id, Client: uint32(id)}}))
		}
		f.run(fleetSize, f.period)
		f.run(0, fleetTTL)
		f.expect(fleetSize+away, true)
		f.run(fleetSize, stragglersTime+fleetTTL)
		f.expect(fleetSize+away, false)
		f.timers.Rebuild()
		f.run(fleetSize, autoHold-stragglersTime-2*fleetTTL)
		knownbug.Fails(f.t, f.wrongCount(fleetSize+away))
	})
}

// Each machine has two long leases, which name two of its former connections.
//
// Promises: access-19.
func TestAFleetThatHasReconnectedTwiceIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.addLongLeases(2 * fleetSize)
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		knownbug.Fails(f.t, f.wrongCount(3*fleetSize))
	})
}

// Promises: access-19.
func TestAThirdOfAFleetExpiresThoughHalfHaveOnlyLongLeases(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const machines, dead = 2 * fleetSize, 2 * fleetSize / 3
		f.addLongLeases(fleetSize)
		f.run(fleetSize, fleetTTL)
		f.run(fleetSize-dead, 2*fleetTTL)
		knownbug.Fails(f.t, f.wrongCount(machines-dead))
	})
}
