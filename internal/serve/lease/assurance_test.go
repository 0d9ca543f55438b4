package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

var excusingSelf = &state.Effects{Excused: []uint64{self}}

// Promises: lease-1.
func TestAnExcusedMemberCountsAFullTTLOnceItLeadsAndAnyOtherKeepsTheAge(t *testing.T) {
	for excused, left := range map[uint64]time.Duration{self: 60 * time.Second, self + 1: 30 * time.Second} {
		withTimers(t, func(f *fixture) {
			f.grant(1, 60)
			time.Sleep(30 * time.Second)
			f.Apply(state.ExcuseMembers([]uint64{excused}))
			f.timers.Applied(new(state.Effects), 2)
			f.expectEndAfter(left)
		})
	}
}

// Promises: lease-1, lease-12.
func TestAnExcusedMemberTakesTheRenewalsThatItMissedWithALoan(t *testing.T) {
	withLender(t, func(f *fixture, l *lender) {
		f.grant(1, 60)
		f.grant(2, 60)
		time.Sleep(30 * time.Second)
		if err := l.Restart(anyIndex, []Restart{{ID: 1, TTL: 60}}); err != nil {
			f.t.Fatal(err)
		}
		f.timers.Applied(excusingSelf, 0)
		time.Sleep(time.Second)
		f.timers.Applied(new(state.Effects), 2)
		f.expectLeft(1, 59*time.Second)
		f.expectLeft(2, 29*time.Second)
	})
}

func TestAnExcuseDuringALoanCallsForAnother(t *testing.T) {
	withLender(t, func(f *fixture, l *lender) {
		f.grant(1, 60)
		l.onPage = func() {
			f.timers.Applied(excusingSelf, 0)
			f.leaderless.Store(true)
		}
		f.timers.Applied(excusingSelf, 0)
		time.Sleep(time.Second)
		if f.timers.Assured() {
			f.t.Error("the timers are assured after the first loan")
		}
	})
}

// Promises: lease-1, lease-2.
func TestAMemberThatHasForgottenItsTimersVouchesForNothingButAnExcusedOneDoes(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.timers.Applied(excusingSelf, 0)
		_, excused := f.timers.Era()
		f.timers.Rebuild()
		if _, rebuilt := f.timers.Era(); excused != nil || !errors.Is(rebuilt, ErrUnassured) {
			f.t.Errorf("got %v after an excuse, and %v after a swap", excused, rebuilt)
		}
	})
}
