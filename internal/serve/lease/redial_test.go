package lease

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state/statetest"
)

type serviceRecord struct{ served atomic.Pointer[time.Time] }

func (r *serviceRecord) LastServed() time.Time {
	if served := r.served.Load(); served != nil {
		return *served
	}
	return time.Time{}
}

func (r *serviceRecord) NoteServed(at time.Time) error {
	r.served.Store(&at)
	return nil
}

func newRedials(store *statetest.Store, serving func() bool, record ServiceRecord) *Redials {
	lastIndex := func() uint64 {
		view := store.Pin()
		defer view.Release()
		return view.Mark().Index
	}
	return NewRedials(RedialOptions{
		Serving: serving, KnowsLeader: serving, LastIndex: lastIndex, Record: record, Logger: slog.New(slog.DiscardHandler),
	})
}

// outage begins between two checks, so that none falls in the same instant as its end, or as the end of the wait.
func (f *fixture) outage(length time.Duration) {
	time.Sleep(checkInterval / 4)
	f.leaderless.Store(true)
	time.Sleep(length)
	f.leaderless.Store(false)
}

// restartedAfter returns the Redials of a new process on the same disk, which starts after some time.
func (f *fixture) restartedAfter(down time.Duration) *Redials {
	f.leaderless.Store(true) // the old one records nothing more
	time.Sleep(down)
	return newRedials(f.Store, func() bool { return true }, &f.record)
}

func (f *fixture) expectWait(r *Redials, want time.Duration) {
	f.t.Helper()
	if left := r.Left(); left < want || left > want+3*recordInterval {
		f.t.Errorf("leases wait for %v, want %v", left, want)
	}
}

// Promises: lease-3, lease-9.
func TestLeasesWaitForAboutAsLongAsAnOutageLasted(t *testing.T) {
	for outage, wait := range map[time.Duration]time.Duration{
		10 * time.Second:  10 * time.Second,
		130 * time.Second: 130 * time.Second,
		time.Hour:         longestRedial,
	} {
		withTimers(t, func(f *fixture) {
			f.grant(1, 5)
			time.Sleep(time.Second)
			f.outage(outage)
			f.expectEndAfter(wait + redialMargin)
		})
	}
}

func TestALeaseThatIsGrantedAfterAnOutageDoesNotWait(t *testing.T) {
	withTimers(t, func(f *fixture) {
		time.Sleep(time.Second)
		f.outage(time.Hour)
		f.grant(1, 5)
		f.renew(1)
		f.expectEndAfter(5 * time.Second)
	})
}

func TestARenewalThatMayBeFromBeforeAnOutageEndsNoWait(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 5)
		time.Sleep(time.Second)
		f.outage(time.Minute)
		f.renew(1)
		f.expectEndAfter(time.Minute + redialMargin)
	})
}

func TestALeaseAgesWhileClientsDialAgain(t *testing.T) {
	withTimers(t, func(f *fixture) {
		time.Sleep(time.Second)
		f.grant(1, 60)
		f.outage(20 * time.Second)
		f.expectEndAfter(60 * time.Second)
	})
}

// Promises: lease-3.
func TestARestartedReplicaKnowsHowLongItWasDown(t *testing.T) {
	for _, down := range []time.Duration{0, time.Minute} {
		withTimers(t, func(f *fixture) {
			time.Sleep(time.Hour) // with no lease
			f.expectWait(f.restartedAfter(down), max(down, leastOutage)+redialMargin)
		})
	}
}

// Promises: lease-3.
func TestASecondOutageFindsClientsStillAsleep(t *testing.T) {
	withTimers(t, func(f *fixture) {
		time.Sleep(time.Minute)
		f.outage(100 * time.Second)
		time.Sleep(10 * time.Second)
		f.expectWait(f.restartedAfter(2*time.Second), 92*time.Second+redialMargin)
	})
}

// Promises: lease-9, lease-13.
func TestOutagesThatKeepComingKeepOnlyTheLeasesThatAreRenewed(t *testing.T) {
	const held, abandoned, ttl = 1, 2, 5
	const down, up = 4 * time.Second, 6 * time.Second
	withTimers(t, func(f *fixture) {
		f.grant(held, ttl)
		f.grant(abandoned, ttl)
		time.Sleep(time.Second)
		for round := range 20 {
			f.outage(down)
			time.Sleep(up)
			f.renew(held) // by a holder that has only just got in
			if left := f.timers.opts.Redials.Left(); left > redialMargin {
				f.t.Fatalf("after %d outages, the wait has grown by %v", round+1, left)
			}
			if round >= 2 && f.leases() != 1 {
				f.t.Fatalf("after %d outages, there are %d leases", round+1, f.leases())
			}
		}
	})
}

func TestAnOutageIsForgottenOnceClientsHaveHadTheirTime(t *testing.T) {
	withTimers(t, func(f *fixture) {
		time.Sleep(time.Minute)
		f.outage(100 * time.Second)
		time.Sleep(110 * time.Second)
		f.expectWait(f.restartedAfter(5*time.Second), 5*time.Second+redialMargin)
	})
}

// Promises: lease-12.
func TestAMemberThatWasAwayTakesTheLeadersWait(t *testing.T) {
	for _, leaders := range []redialWait{{}, {longest: time.Minute, left: 30 * time.Second, index: 7}} {
		withTimers(t, func(f *fixture) {
			time.Sleep(time.Minute)
			f.follower.Store(true)
			f.outage(time.Hour)
			err := f.timers.borrow(f.t.Context(), func(context.Context, []byte) ([]byte, error) {
				return loan{redials: leaders}.encode(), nil
			})
			if got := f.timers.opts.Redials.current(); err != nil || got != leaders {
				f.t.Errorf("its wait is %+v, want %+v: %v", got, leaders, err)
			}
		})
	}
}

// Its answer would wipe out the wait of a follower that has noticed sooner.
func TestALeaderLendsNothingBeforeItHasNoticedTheEndOfAnOutage(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.leaderless.Store(true)
		if _, err := f.timers.Lend(f.t.Context(), loan{}.encode()); err == nil {
			f.t.Error("it lent its wait")
		}
	})
}
