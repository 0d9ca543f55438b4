package lease

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

func TestAFollowerThatLearnsOfAHoldLateTakesTheLeadersTimers(t *testing.T) {
	const lag = 15 * time.Second
	for name, lags := range map[string][2]time.Duration{"its start": {lag, 0}, "its end": {0, lag}} {
		t.Run(name, func(t *testing.T) {
			withLender(t, func(f *fixture, l *lender) {
				f.grant(1, 60)
				for i, hold := range []state.Hold{{Changed: 1, Left: time.Hour}, {Changed: 2}} {
					l.ObserveHold(hold)
					time.Sleep(lags[i])
					f.timers.ObserveHold(hold)
					time.Sleep(time.Second)
				}
				f.expectLeft(1, 59*time.Second-lags[1])
			})
		})
	}
}

// addLongLeases renews so many leases of an hour once, each on a connection of its own.
func (f *fleet) addLongLeases(count int64) {
	for id := int64(fleetSize + 1); id <= fleetSize+count; id++ {
		f.grant(id, 3600)
		f.apply(state.KeepAlives([]state.KeepAlive{{ID: id, Client: uint32(id)}}))
	}
}

// leaveLongLeases has each machine renew its lease, and its nth one of an hour, on a connection that it does not use again.
func (f *fleet) leaveLongLeases(nth int64) {
	for short := int64(1); short <= fleetSize; short++ {
		long := nth*fleetSize + short
		f.grant(long, 3600)
		f.apply(state.KeepAlives([]state.KeepAlive{{ID: short, Client: uint32(long)}, {ID: long, Client: uint32(long)}}))
	}
}

func TestAHoldDoesNotWaitForMachinesThatAreNotDue(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const long = fleetSize / 4
		f.addLongLeases(long)
		f.run(fleetSize, fleetTTL)
		f.run(0, stragglersTime+3*fleetTTL)
		f.expect(fleetSize+long, true)
		f.run(fleetSize, stragglersTime+fleetTTL)
		f.expect(fleetSize+long, false)
	})
}

// The long leases still name the connections that the machines had before.
//
// Promises: access-19.
func TestAFleetThatHasReconnectedIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.leaveLongLeases(1)
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		f.expect(2*fleetSize, true)
	})
}

// Promises: access-19.
func TestMostOfAFleetThatHasReconnectedIsHeldUntilItIsBack(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.leaveLongLeases(1)
		f.run(fleetSize, fleetTTL)
		f.run(fleetSize*46/100, stragglersTime+4*fleetTTL)
		f.expect(2*fleetSize, true)
		f.run(fleetSize, stragglersTime+fleetTTL)
		f.expect(2*fleetSize, false)
	})
}

// Promises: access-19.
func TestAThirdOfAFleetExpiresBesideLongLeases(t *testing.T) {
	for name, c := range map[string]struct{ long, left int64 }{
		"it has reconnected":             {fleetSize, fleetSize * 2 / 3},
		"the rest have only long leases": {2 * fleetSize, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				if c.left > 0 {
					f.leaveLongLeases(1)
				} else {
					f.addLongLeases(c.long)
					f.openStreams(c.long, answering)
				}
				f.run(fleetSize, fleetTTL)
				f.run(c.left, 2*fleetTTL)
				f.expect(int(c.long+c.left), false)
			})
		})
	}
}

// Promises: access-19.
func TestAHoldGoesOnIfMachinesThatWereNotDueStayAway(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const away, ttl = fleetSize / 4, 4 * time.Minute
		for id := int64(fleetSize + 1); id <= fleetSize+away; id++ {
			f.grant(id, int64(ttl/time.Second))
			f.apply(state.KeepAlives([]state.KeepAlive{{ID: id, Client: uint32(id)}}))
		}
		f.run(fleetSize, f.period)
		f.run(0, fleetTTL)
		f.expect(fleetSize+away, true)
		f.run(fleetSize, autoHold-fleetTTL)
		f.expect(fleetSize+away, true)
		if hold, _ := f.timers.Hold(); hold.Changed > 3 {
			f.t.Errorf("the hold has ended more than once: %+v", hold)
		}
		f.run(fleetSize, 2*fleetTTL)
		f.expect(fleetSize, false)
	})
}

func TestAHoldEndsEarlyForAFleetThatReturnsWithNewLeases(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.fallSilent()
		f.addLongLeases(fleetSize)
		f.run(0, stragglersTime+2*fleetTTL)
		f.expect(fleetSize, false)
	})
}
