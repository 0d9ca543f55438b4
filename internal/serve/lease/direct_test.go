package lease

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

const anyIndex = math.MaxUint64

// Promises: lease-1.
func TestLateRestartLeavesALaterLeaseWithThatIDAlone(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 60)
		if err := f.timers.Restart(0, []Restart{{ID: 1, TTL: 600}}); !errors.Is(err, errGrantedAgain) {
			f.t.Errorf("a restart from before the grant gave %v", err)
		}
		if err := f.timers.Restart(anyIndex, []Restart{{ID: 1, TTL: 5}}); err != nil { // as if the file had told of it
			f.t.Fatal(err)
		}
		f.expectEndAfter(60 * time.Second)
	})
}

// Promises: lease-1.
func TestRestartedTimerRunsAFullTTL(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		time.Sleep(9 * time.Second)
		if err := f.timers.Restart(anyIndex, []Restart{{ID: 1, TTL: 10}, {ID: 2, TTL: 10}}); err != nil {
			f.t.Fatal(err)
		}
		if left, _ := f.remaining(2); left != Ended {
			f.t.Errorf("a lease that does not exist has %v left", left)
		}
		f.expectEndAfter(10 * time.Second)
	})
}

// Promises: lease-1.
func TestTimerIsRestartedWhileItsLeaseIsStampedButNotOnceItsEndIsProposed(t *testing.T) {
	withTimers(t, func(f *fixture) {
		outcomes := make(chan error, 2)
		restart := func([]state.LeaseStamp) { outcomes <- f.timers.Restart(anyIndex, []Restart{{ID: 1, TTL: 10}}) }
		f.onStamp, f.onExpire = restart, restart
		f.grant(1, 10)
		f.renew(1)
		if err := <-outcomes; err != nil {
			f.t.Fatal(err)
		}
		f.expectEndAfter(10 * time.Second)
		if err := <-outcomes; !errors.Is(err, errExpiring) {
			f.t.Errorf("a restart beside the expiry gave %v", err)
		}
	})
}
