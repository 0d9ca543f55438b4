package lease

import (
	"context"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	autoHold = time.Minute
	fleetTTL = 9
)

// withHolds is withTimers with the brake on.
func withHolds(t *testing.T, test func(*fixture)) {
	withTimers(t, func(f *fixture) {
		f.timers.mu.Lock()
		f.timers.machines, f.timers.opts.AutoHold = census{}, autoHold
		f.timers.opts.Propose = func(_ context.Context, c state.Command) error { return f.Apply(c).Err }
		f.timers.mu.Unlock()
		f.Published = func(_ *backend.View, fx state.Effects) {
			if f.timers.Observe(fx.Leases); fx.Hold != nil {
				f.timers.ObserveHold(*fx.Hold)
			}
		}
		test(f)
	})
}

// A fleet has the leases 1 to size, and the machine that client names holds each.
type fleet struct {
	*fixture
	size, period int64 // in leases, and in tenths of a second
	client       func(id int64) uint32
	tick         int64
}

func (f *fixture) newFleet(size, period int64, client func(int64) uint32) *fleet {
	for id := range size {
		f.grant(id+1, fleetTTL)
	}
	all := &fleet{fixture: f, size: size, period: period, client: client}
	all.run(2*fleetTTL*time.Second, 0)
	return all
}

func oneEach(id int64) uint32 { return uint32(id) }

// run renews all but the first leases, each at its own moment in the period.
func (f *fleet) run(d time.Duration, silent int64) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var due []state.KeepAlive
		for id := silent + 1; id <= f.size; id++ {
			if id%f.period == f.tick%f.period {
				due = append(due, state.KeepAlive{ID: id, Client: f.client(id)})
			}
		}
		f.tick++
		f.Apply(state.KeepAlives(due))
	}
}

func (f *fleet) expect(leases int64) {
	f.t.Helper()
	if got := f.leases(); int64(got) != leases {
		f.t.Fatalf("%d leases live, want %d", got, leases)
	}
}

func TestBrakeNeedsMostMachinesAndAHundred(t *testing.T) {
	for name, test := range map[string]struct {
		size, silent, period int64
		client               func(int64) uint32
		held                 bool
	}{
		"all":                          {300, 300, 30, oneEach, true},
		"all, renewing at half a TTL":  {300, 300, 45, oneEach, true},
		"just a hundred":               {100, 100, 30, oneEach, true},
		"just over half":               {300, 151, 30, oneEach, true},
		"half":                         {300, 150, 30, oneEach, false},
		"a third":                      {600, 200, 30, oneEach, false},
		"a third of slow renewers":     {600, 200, 80, oneEach, false},
		"all of too few":               {99, 99, 30, oneEach, false},
		"one":                          {300, 1, 30, oneEach, false},
		"one machine with most leases": {600, 450, 30, func(id int64) uint32 { return uint32(max(id, 450)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			withHolds(t, func(f *fixture) {
				all := f.newFleet(test.size, test.period, test.client)
				if all.run(fleetTTL*time.Second+lateness, test.silent); test.held {
					all.expect(test.size)
				} else {
					all.expect(test.size - test.silent)
				}
			})
		})
	}
}

func TestBrakeHoldsOnceForEachOutage(t *testing.T) {
	withHolds(t, func(f *fixture) {
		all := f.newFleet(200, 30, oneEach)
		all.run(autoHold, all.size)
		all.expect(all.size)
		all.run(autoHold, 0) // they are back, and the hold runs out
		all.run(autoHold, all.size)
		all.expect(all.size)
		all.run(5*time.Second, all.size)
		f.timers.Rebuild() // as after a restart, which must not start another
		all.run(2*fleetTTL*time.Second, all.size)
		all.expect(0)
	})
}

func TestBrakeKnowsTheMachinesAfterARestart(t *testing.T) {
	withHolds(t, func(f *fixture) {
		all := f.newFleet(200, 30, oneEach)
		f.timers.Rebuild()
		all.run(autoHold, all.size)
		all.expect(all.size)
		f.Apply(state.HoldLeases(state.Server, 0))
		all.run(lateness, all.size)
		all.expect(0)
	})
}

func TestHoldStopsTheClockAndRestartsDoNotBeginItAgain(t *testing.T) {
	withHolds(t, func(f *fixture) {
		f.grant(1, 10)
		time.Sleep(4 * time.Second)
		f.Apply(state.HoldLeases(state.Server, time.Minute))
		time.Sleep(time.Minute)
		f.expectEndAfter(6 * time.Second)

		f.grant(2, 10)
		f.Apply(state.HoldLeases(state.Server, time.Hour))
		time.Sleep(50 * time.Minute)
		f.timers.mu.Lock()
		f.timers.hold = hold{log: f.timers.hold.log}
		f.timers.mu.Unlock()
		f.timers.Rebuild()
		if time.Sleep(10*time.Minute + 9*time.Second); f.leases() != 1 {
			t.Fatal("the hold ended early")
		}
		if time.Sleep(countDownStep + time.Second + 2*lateness); f.leases() != 0 {
			t.Fatal("the hold began again")
		}
	})
}
