package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// restart is Rebuild, with nothing left in memory of the hold either.
func (f *fleet) restart() {
	f.timers.mu.Lock()
	defer f.timers.mu.Unlock()
	f.timers.hold = hold{log: f.timers.hold.log}
	f.timers.beginRebuild()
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
		f.restart()
		f.run(fleetSize, autoHold-stragglersTime-2*fleetTTL)
		f.expect(fleetSize+away, true)
		f.run(fleetSize, 2*fleetTTL)
		f.expect(fleetSize, false)
	})
}

// Each machine has two long leases, which name two of its former connections.
//
// Promises: access-19.
func TestAFleetThatHasReconnectedTwiceIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.leaveLongLeases(1)
		f.leaveLongLeases(2)
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		f.expect(3*fleetSize, true)
	})
}

func TestAFleetThatReconnectedBeforeTheLeadersRestartIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.leaveLongLeases(1)
		f.run(fleetSize, fleetTTL)
		f.restart()
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		f.expect(2*fleetSize, true)
	})
}

func TestALoanTellsARestartedVoterOfEachLeasesConnection(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.leaveLongLeases(1)
		f.leaveLongLeases(2) // the file ties these to no other lease
		f.run(fleetSize, fleetTTL)
		lent, err := f.timers.Lend(f.t.Context(), loan{rest: 3 * fleetSize}.encode())
		page, malformed := decodeLoan(lent)
		f.restart()
		time.Sleep(time.Second)
		era, _, early := f.timers.beginEra()
		if err := errors.Join(err, malformed, early); err != nil {
			f.t.Fatal(err)
		}
		f.timers.adopt(era, page.timers, false)
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		f.expect(3*fleetSize, true)
	})
}

// Promises: access-19.
func TestAThirdOfAFleetExpiresThoughHalfHaveOnlyLongLeases(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const machines, dead = 2 * fleetSize, 2 * fleetSize / 3
		f.addLongLeases(fleetSize)
		f.openStreams(fleetSize, answering)
		f.run(fleetSize, fleetTTL)
		f.run(fleetSize-dead, 2*fleetTTL)
		f.expect(machines-dead, false)
	})
}

// A peerState says whether a stream's client answers pings.
type peerState bool

const answering, dark peerState = true, false

func (p peerState) StillAwaited(limit time.Duration) bool {
	if p == dark {
		time.Sleep(limit)
	}
	return bool(p)
}

// openStreams gives a keep-alive stream to so many of the further connections.
func (f *fleet) openStreams(count int64, peer peerState) {
	for client := int64(fleetSize + 1); client <= fleetSize+count; client++ {
		visit := new(Visit)
		f.attendance.Enter(visit, uint32(client), peer)
		f.attendance.Answered(visit)
	}
}

// The fleet's clients have spread their leases over several connections, whose streams the replicas still have.
//
// Promises: access-19.
func TestAFleetThatHasGoneDarkWithLongLeasesIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.addLongLeases(2 * fleetSize)
		f.openStreams(2*fleetSize, dark)
		f.run(fleetSize, fleetTTL)
		f.run(0, 2*fleetTTL)
		f.expect(3*fleetSize, true)
	})
}

// letLeasesRunOut has so many further connections each renew a lease of an hour, and then let a brief one run out, in turn.
func (f *fleet) letLeasesRunOut(count int64) {
	f.addLongLeases(count)
	for client := int64(fleetSize + 1); client <= fleetSize+count; client++ {
		f.grant(client+count, 2)
		f.apply(state.KeepAlives([]state.KeepAlive{{ID: client + count, Client: uint32(client)}}))
		if client%(leastSilent/2) == 0 {
			f.run(fleetSize, fleetTTL)
		}
	}
	f.run(fleetSize, fleetTTL)
	f.expect(int(fleetSize+count), false)
}

// Promises: access-19.
func TestAThirdOfAFleetExpiresThoughTheRestHaveLetLeasesRunOut(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.letLeasesRunOut(2 * fleetSize)
		f.openStreams(2*fleetSize, answering)
		f.run(0, 2*fleetTTL)
		f.expect(2*fleetSize, false)
	})
}

// Here the further connections are those that the fleet's programs had before they restarted.
func TestAFleetThatHasAbandonedLongLeasesIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		abandon    func(*fleet, int64)
		long, left int64
	}{
		"with brief ones": {(*fleet).letLeasesRunOut, fleetSize, 0},
		"once":            {(*fleet).addLongLeases, fleetSize, 0},
		"twice":           {(*fleet).addLongLeases, 2 * fleetSize, 0},
		"most go silent":  {(*fleet).addLongLeases, fleetSize, fleetSize * 46 / 100},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				c.abandon(f, c.long)
				f.run(fleetSize, fleetTTL)
				f.run(c.left, 2*fleetTTL)
				f.expect(int(fleetSize+c.long), true)
			})
		})
	}
}
