package lease

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

const (
	autoHold  = 10 * time.Minute
	fleetSize = 300
	fleetTTL  = 30 * time.Second
)

// A fleet's machines each renew one lease once in a period, one after another.
type fleet struct {
	*fixture
	period   time.Duration
	clientOf func(lease int64) uint32
}

func withFleet(t *testing.T, test func(*fleet)) {
	withTimers(t, func(f *fixture) {
		for id := range int64(fleetSize) {
			f.grant(id+1, int64(fleetTTL/time.Second))
		}
		test(&fleet{f, fleetTTL / 3, func(lease int64) uint32 { return uint32(lease) }})
	})
}

// run has the first so many machines renew for a time.
func (f *fleet) run(renewing int64, d time.Duration) {
	for turn := range int64(d * fleetSize / f.period) {
		if id := turn%fleetSize + 1; id <= renewing {
			f.apply(state.KeepAlives([]state.KeepAlive{{ID: id, Client: f.clientOf(id)}}))
		}
		time.Sleep(f.period / fleetSize)
	}
}

func (f *fleet) apply(command state.Command) {
	f.applying.Lock()
	defer f.applying.Unlock()
	if err := f.Apply(command).Err; err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) expect(leases int, held bool) {
	f.t.Helper()
	if hold, _ := f.timers.Hold(); f.leases() != leases || hold.Held() != held {
		f.t.Fatalf("there are %d leases and the hold is %+v, want %d and held: %t", f.leases(), hold, leases, held)
	}
}

func (f *fleet) fallSilent() {
	f.t.Helper()
	f.run(fleetSize, fleetTTL)
	f.run(0, 2*fleetTTL)
	f.expect(fleetSize, true)
}

// Promises: access-19.
func TestASilentFleetIsHeldOnce(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.fallSilent()
		f.run(0, autoHold-2*fleetTTL)
		f.expect(fleetSize, true)
		f.run(0, 3*fleetTTL)
		f.expect(0, false)
	})
}

func TestAReleaseIsNotOverruled(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.fallSilent()
		f.run(fleetSize, f.period)
		f.apply(state.HoldLeases(state.Server, 0))
		f.run(0, 2*fleetTTL)
		f.expect(0, false)
	})
}

func TestAThirdOfAFleetExpiresHoweverLateTheRestRenew(t *testing.T) {
	for _, period := range []time.Duration{fleetTTL / 3, fleetTTL * 9 / 10} {
		withFleet(t, func(f *fleet) {
			f.period = period
			f.run(fleetSize, 2*period)
			f.run(fleetSize*2/3, 4*period)
			f.expect(fleetSize*2/3, false)
		})
	}
}

// Promises: access-19.
func TestAFewMachinesWithManyLeasesStartNoHold(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.clientOf = func(lease int64) uint32 { return uint32(lease%(leastSilent-1) + 1) }
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		f.expect(0, false)
	})
}

func TestAHoldEndsOnceTheFleetIsBackAndSparesItAgain(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const most = fleetSize - fleetSize/absentShare
		f.fallSilent()
		f.run(most-1, stragglersTime+2*fleetTTL)
		f.expect(fleetSize, true)
		f.run(most, stragglersTime)
		f.expect(fleetSize, true)
		f.run(most, 2*fleetTTL)
		f.expect(most, false)
		f.run(0, 2*fleetTTL)
		f.expect(most, true)
		f.run(most, fleetTTL) // and goes again before the hold is over
		f.run(0, stragglersTime+2*fleetTTL)
		f.expect(most, true)
	})
}

func TestARestartNeitherForgetsTheFleetNorTakesItForBack(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.run(fleetSize, fleetTTL)
		for range 2 {
			f.timers.Rebuild()
			f.run(0, stragglersTime+2*fleetTTL)
			f.expect(fleetSize, true)
		}
		if hold, _ := f.timers.Hold(); hold.Changed != 1 {
			f.t.Errorf("the hold is %+v, want the first", hold)
		}
	})
}
