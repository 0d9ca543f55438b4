package lease

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const batchSpacing = 10 * time.Millisecond

// withRenewer runs a Renewer whose commits wait on gate, and give each lease its ID as its TTL.
func withRenewer(t *testing.T, gate func(context.Context) error, test func(*testing.T, *Renewer)) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRenewer(RenewerOptions{
			Commit: func(ctx context.Context, all []state.KeepAlive) (state.Result, error) {
				return state.Result{TTLs: state.LeaseIDs(all), Revision: 7}, gate(ctx)
			},
			Spacing:       batch.Spacing{Prompt: batchSpacing},
			SlowElsewhere: func() bool { return false },
			CutOff:        func() bool { return false },
			CommitTime:    func() time.Duration { return 0 },
			Logger:        slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		})
		var running sync.WaitGroup
		running.Go(func() { r.Run(t.Context()) })
		t.Cleanup(running.Wait)
		test(t, r)
	})
}

func TestRenewalsShareEntriesAndGetTheirOwnAnswers(t *testing.T) {
	var entries atomic.Int64
	slowCommit := func(context.Context) error { entries.Add(1); time.Sleep(30 * time.Millisecond); return nil }
	withRenewer(t, slowCommit, func(t *testing.T, r *Renewer) {
		var clients sync.WaitGroup
		for id := range int64(1000) {
			clients.Go(func() {
				ids := []int64{id, -id}
				if ttls, revision, err := r.Await(batch.Prompt, []state.KeepAlive{{ID: id}, {ID: -id}}); err != nil || revision != 7 || !slices.Equal(ttls, ids) {
					t.Errorf("renew %v = %v, %d, %v", ids, ttls, revision, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		if most := int64(time.Second/batchSpacing) + 1; entries.Load() > most {
			t.Errorf("a second's renewals took %d entries, want at most %d", entries.Load(), most)
		}
	})
}

func TestRenewalRidesOutAnElectionButNotAnOutage(t *testing.T) {
	var leaderless atomic.Bool
	gate := func(context.Context) error {
		if leaderless.Load() {
			return errors.New("no leader")
		}
		return nil
	}
	withRenewer(t, gate, func(t *testing.T, r *Renewer) {
		expect := func(when string, want error, wait time.Duration) {
			began := time.Now()
			if _, _, err := r.Await(batch.Prompt, []state.KeepAlive{{ID: 1}}); !errors.Is(err, want) || time.Since(began) > wait {
				t.Errorf("%s: got %v after %v, want %v within %v", when, err, time.Since(began), want, wait)
			}
		}
		leaderless.Store(true)
		time.AfterFunc(retryWindow/2, func() { leaderless.Store(false) })
		expect("election", nil, retryWindow/2+retryPause)
		leaderless.Store(true)
		expect("outage begins", ErrCannotRenew, retryWindow+retryPause)
		expect("outage goes on", ErrCannotRenew, batchSpacing)
		leaderless.Store(false)
		expect("outage over", nil, batchSpacing)
	})
}

func TestStuckCommitsAreBoundedInTimeAndNumber(t *testing.T) {
	stuck := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	withRenewer(t, stuck, func(t *testing.T, r *Renewer) {
		began, answered := time.Now(), make(chan error)
		r.Renew(batch.Prompt, make([]state.KeepAlive, maxUnanswered), func(_ []int64, _ int64, err error) { answered <- err })
		if _, _, err := r.Await(batch.Prompt, []state.KeepAlive{{ID: 1}}); !errors.Is(err, ErrCannotRenew) || time.Since(began) > 0 {
			t.Errorf("one renewal too many got %v after %v", err, time.Since(began))
		}
		if err := <-answered; !errors.Is(err, ErrCannotRenew) || time.Since(began) != commitTimeout {
			t.Errorf("a stuck renewal got %v after %v", err, time.Since(began))
		}
	})
}

func TestClientsAreNotSentAwayWhileRenewalsAreAsSlowElsewhere(t *testing.T) {
	var (
		healsAt       time.Time
		slowElsewhere atomic.Bool
	)
	for name, gate := range map[string]func(context.Context) error{
		"stuck": func(ctx context.Context) error {
			wait.Sleep(ctx, time.Until(healsAt))
			return ctx.Err()
		},
		"failing": func(context.Context) error {
			if time.Now().Before(healsAt) {
				return errors.New("the connection broke")
			}
			return nil
		},
	} {
		withRenewer(t, gate, func(t *testing.T, r *Renewer) {
			r.opts.SlowElsewhere = slowElsewhere.Load
			expect := func(slowHere, slowThere time.Duration, want error, after time.Duration) {
				began := time.Now()
				healsAt = began.Add(slowHere)
				slowElsewhere.Store(true)
				defer time.AfterFunc(slowThere, func() { slowElsewhere.Store(false) }).Stop()
				_, _, err := r.Await(batch.Prompt, []state.KeepAlive{{ID: 1}})
				if took := time.Since(began); !errors.Is(err, want) || took < after || took > after+retryWindow {
					t.Errorf("%s: got %v after %v, want %v after %v", name, err, took, want, after)
				}
			}
			expect(5*commitTimeout, time.Hour, nil, 5*commitTimeout)
			expect(time.Hour, 2*commitTimeout, ErrCannotRenew, 2*commitTimeout)
			expect(time.Hour, time.Hour, ErrCannotRenew, patientTimeout)
		})
	}
}

func TestRenewalWaitsAsLongAsAnyCommitTakes(t *testing.T) {
	const usual = 3 * commitTimeout
	var took time.Duration
	withRenewer(t, func(ctx context.Context) error { wait.Sleep(ctx, took); return ctx.Err() }, func(t *testing.T, r *Renewer) {
		r.opts.CommitTime = func() time.Duration { return usual }
		for limit, want := range map[time.Duration]error{usual: nil, usual + commitTimeout + 2*retryWindow: ErrCannotRenew} {
			took = limit
			if _, _, err := r.Await(batch.Prompt, []state.KeepAlive{{ID: 1}}); !errors.Is(err, want) {
				t.Errorf("a commit of %v got %v, want %v", took, err, want)
			}
		}
	})
}

func TestReplicaThatIsCutOffGivesUpAtOnceUnlessNoOtherIsBetter(t *testing.T) {
	const noticed = 300 * time.Millisecond
	withRenewer(t, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, func(t *testing.T, r *Renewer) {
		for slowElsewhere, want := range map[bool]time.Duration{false: noticed, true: patientTimeout} {
			began := time.Now()
			r.opts.CutOff = func() bool { return time.Since(began) >= noticed }
			r.opts.SlowElsewhere = func() bool { return slowElsewhere }
			_, _, err := r.Await(batch.Prompt, []state.KeepAlive{{ID: 1}})
			if took := time.Since(began); !errors.Is(err, ErrCannotRenew) || took < want || took > want+cutOffPoll {
				t.Errorf("got %v after %v, want a refusal after %v", err, took, want)
			}
			synctest.Wait()
		}
	})
}
