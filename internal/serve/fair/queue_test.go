package fair

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// burst enters so many writes of one user's, none of which ends.
func burst(q *Queue[call], user string, writes int) (calls []call) {
	for range writes {
		calls = append(calls, enter(q, user, 100))
	}
	return calls
}

// tally leaves the calls as they are.
func tally(calls []call) (passed, waiting, refused int) {
	for _, c := range calls {
		select {
		case ticket, open := <-c:
			if !open {
				refused++
				continue
			}
			c <- ticket
			passed++
		default:
			waiting++
		}
	}
	return passed, waiting, refused
}

// Promises: access-16.
func TestAHugeBurstIsRefusedAndLeavesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(func(*Options[call]) {})
		passed, waiting, _ := tally(burst(q, "noisy", 30_000))
		if passed != burstUnits || waiting != mostWaiting/2 {
			t.Errorf("%d writes have passed, and %d are waiting", passed, waiting)
		}
		passed, _, _ = tally([]call{enter(q, "modest", 1<<20)})
		if passed != 1 {
			t.Error("another user's write did not pass")
		}
		time.Sleep(2 * Deadline)
	})
}

// Clients mostly allow 5 s in all. Package write tests that the leader adds no wait to this one.
func TestAWriteThatWaitsAtTheGateIsRefusedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := burst(newQueue(func(*Options[call]) {}), "noisy", 30_000)
		time.Sleep(3100 * time.Millisecond)
		if _, waiting, _ := tally(calls); waiting > 0 {
			t.Errorf("%d writes are still waiting", waiting)
		}
	})
}

// Promises: size-4.
func TestNoWriteIsRefusedAsAFloodForWaitingBehindAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inJob atomic.Bool
		q := newQueue(func(opts *Options[call]) { opts.InJob = inJob.Load })
		calls := burst(q, "busy", 3000)
		inJob.Store(true)
		time.Sleep(time.Second)
		calls = append(calls, burst(q, "busy", 12_000)...)
		time.Sleep(2 * Deadline)
		if passed, _, _ := tally(calls); passed != len(calls) {
			t.Errorf("%d of %d writes have passed", passed, len(calls))
		}
	})
}

// A ration is a throttle that lets so many writes begin.
type ration struct{ atomic.Int64 }

func (r *ration) BeginWrite(time.Time) bool { return r.Load() > 0 && r.Add(-1) >= 0 }
func (*ration) EndWrite()                   {}

// Promises: access-16.
func TestUsersShareTheThrottlesRoomInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := new(ration)
		q := newQueue(func(opts *Options[call]) { opts.Throttle = room })
		users := [][]call{burst(q, "noisy", 1000), burst(q, "modest", 2), burst(q, "", 10)}
		var order strings.Builder
		served := make([]int, len(users))
		for range 10 {
			room.Store(1)
			time.Sleep(5 * pollPause)
			for user, calls := range users {
				if passed, _, _ := tally(calls); passed > served[user] {
					served[user] = passed
					order.WriteByte("nm-"[user])
				}
			}
		}
		if order.String() != "nm-nm-n-n-" {
			t.Errorf("the users were served in the order %s", &order)
		}
		time.Sleep(Deadline)
	})
}
