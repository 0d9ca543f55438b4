package lease

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A lender is the timers of a leader that applies what its fixture does, unless it lags.
type lender struct {
	*Timers
	mu      sync.Mutex
	lags    bool
	applied uint64
	behind  []func()
	// onPage runs once a page is on its way.
	onPage func()
}

func withLender(t *testing.T, test func(*fixture, *lender)) {
	withTimers(t, func(f *fixture) {
		f.follower.Store(true)
		l, opts := new(lender), f.timers.opts
		opts.Metrics, opts.HasLeader, opts.IsLeader = prometheus.NewRegistry(), func() bool { return true }, func() bool { return false }
		opts.Progress = func() (applied, committed uint64) {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.applied, l.applied
		}
		l.Timers = NewTimers(opts)
		f.Published = func(view *backend.View, fx state.Effects) {
			index := view.Mark().Index
			f.timers.Observe(fx.Leases)
			f.applied.Store(index)
			l.mu.Lock()
			l.behind = append(l.behind, func() {
				l.Observe(fx.Leases)
				l.applied = index
			})
			lags := l.lags
			l.mu.Unlock()
			l.lag(lags)
		}
		var running sync.WaitGroup
		running.Go(func() { l.Run(f.t.Context()) })
		running.Go(func() { f.timers.Borrow(f.t.Context(), l.lend(f)) })
		f.t.Cleanup(running.Wait)
		test(f, l)
	})
}

func (l *lender) lag(lags bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lags = lags; !lags {
		for _, apply := range l.behind {
			apply()
		}
		l.behind = nil
	}
}

func (l *lender) lend(f *fixture) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, request []byte) ([]byte, error) {
		if f.leaderless.Load() {
			return nil, errors.New("cut off")
		}
		reply, err := l.Lend(ctx, request)
		if page, _ := decodeLoan(reply); len(page.timers) > 0 && l.onPage != nil {
			l.onPage()
		}
		return reply, err
	}
}

func (f *fixture) expectLeft(id int64, want time.Duration) {
	f.t.Helper()
	synctest.Wait()
	if left, _ := f.remaining(id); left != want {
		f.t.Fatalf("lease %d has %v left, want %v", id, left, want)
	}
}

// Promises: lease-12.
func TestMemberThatSwappedOrWasCutOffTakesTheLeadersTimers(t *testing.T) {
	const leases = loanPage + 10
	for name, absence := range map[string]func(*fixture){
		"swap": func(f *fixture) {
			time.Sleep(30 * time.Second)
			f.timers.Rebuild()
		},
		"partition": func(f *fixture) {
			f.leaderless.Store(true)
			time.Sleep(30 * time.Second)
			f.leaderless.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withLender(t, func(f *fixture, _ *lender) {
				for id := range int64(leases) {
					f.grant(1+id, 60)
				}
				absence(f)
				time.Sleep(5 * time.Second)
				for id := range int64(leases) {
					f.expectLeft(1+id, 25*time.Second)
				}
			})
		})
	}
}

func TestBorrowedTimerYieldsToARenewalThatTheLeaderHadNotApplied(t *testing.T) {
	t.Run("before the request", func(t *testing.T) {
		withLender(t, func(f *fixture, l *lender) {
			f.grant(1, 60)
			time.Sleep(30 * time.Second)
			l.lag(true)
			f.renew(1)
			f.timers.Rebuild()
			time.Sleep(time.Second)
			l.lag(false)
			time.Sleep(time.Second)
			f.expectLeft(1, 59*time.Second) // the leader's, which began a second late
		})
	})
	t.Run("before the reply", func(t *testing.T) {
		withLender(t, func(f *fixture, l *lender) {
			f.grant(1, 60)
			f.grant(2, 60)
			time.Sleep(30 * time.Second)
			l.onPage = func() { f.renew(1) }
			f.timers.Rebuild()
			f.expectLeft(1, 60*time.Second)
			f.expectLeft(2, 30*time.Second)
		})
	})
}
