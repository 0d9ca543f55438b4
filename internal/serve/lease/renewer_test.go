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
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const batchSpacing = 10 * time.Millisecond

// withRenewer runs a Renewer whose commits wait on gate, and give each lease its ID as its TTL.
func withRenewer(t *testing.T, gate func(context.Context) error, test func(*testing.T, *Renewer)) {
	withSpareRoom(t, 0, gate, test)
}

func withSpareRoom(t *testing.T, spare int64, gate func(context.Context) error, test func(*testing.T, *Renewer)) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRenewer(RenewerOptions{
			Commit: func(ctx context.Context, all []state.KeepAlive, _ time.Time) (state.Result, error) {
				return state.Result{TTLs: state.LeaseIDs(all), Revision: 7}, gate(ctx)
			},
			SpareRoom:  spare,
			Spacing:    batch.Spacing{Prompt: batchSpacing},
			Verdict:    func() *health.Verdict { return new(health.Verdict) },
			CommitTime: func() time.Duration { return 0 },
			Logger:     slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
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
				if ttls, revision, err := r.Await(Caller{}, []state.KeepAlive{{ID: id}, {ID: -id}}); err != nil || revision != 7 || !slices.Equal(ttls, ids) {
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

// changing returns verdicts that change once, after a while.
func changing(after time.Duration, first, then func(*health.Verdict)) func() *health.Verdict {
	changed := make(chan struct{})
	before, later := &health.Verdict{Changed: changed}, new(health.Verdict)
	first(before)
	then(later)
	var current atomic.Pointer[health.Verdict]
	current.Store(before)
	time.AfterFunc(after, func() { current.Store(later); close(changed) })
	return current.Load
}

func TestStuckCommitsAreBoundedInTimeAndNumber(t *testing.T) {
	stuck := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	withRenewer(t, stuck, func(t *testing.T, r *Renewer) {
		began, answered := time.Now(), make(chan error)
		r.Renew(Caller{}, make([]state.KeepAlive, maxUnanswered), func(_ []int64, _ int64, err error) { answered <- err })
		if _, _, err := r.Await(Caller{}, []state.KeepAlive{{ID: 1}}); !errors.Is(err, ErrCannotRenew) || time.Since(began) > 0 {
			t.Errorf("one renewal too many got %v after %v", err, time.Since(began))
		}
		if err := <-answered; !errors.Is(err, ErrCannotRenew) || time.Since(began) != commitTimeout {
			t.Errorf("a stuck renewal got %v after %v", err, time.Since(began))
		}
	})
}

func TestSpareRoomTakesRepeatsButDoesNotLetOneStreamGrow(t *testing.T) {
	slow := func(ctx context.Context) error { wait.Sleep(ctx, time.Second); return ctx.Err() }
	withSpareRoom(t, 1, slow, func(t *testing.T, r *Renewer) {
		r.Renew(Caller{}, make([]state.KeepAlive, maxUnanswered), func([]int64, int64, error) {})
		if r.Roomy() {
			t.Error("a stream may pass its fair share")
		}
		if _, _, err := r.Await(Caller{}, []state.KeepAlive{{ID: 1}}); err != nil {
			t.Errorf("a renewal that fits the spare room got %v", err)
		}
	})
}

func TestClientsAreNotSentAwayWhileRenewalsAreAsSlowElsewhere(t *testing.T) {
	expect := func(slowHere, slowThere time.Duration, want error, after time.Duration) {
		withRenewer(t, func(ctx context.Context) error { wait.Sleep(ctx, slowHere); return ctx.Err() }, func(t *testing.T, r *Renewer) {
			began := time.Now()
			r.opts.Verdict = changing(slowThere, func(v *health.Verdict) { v.SlowElsewhere = true }, func(*health.Verdict) {})
			_, _, err := r.Await(Caller{}, []state.KeepAlive{{ID: 1}})
			if took := time.Since(began); !errors.Is(err, want) || took != after {
				t.Errorf("got %v after %v, want %v after %v", err, took, want, after)
			}
		})
	}
	expect(5*commitTimeout, time.Hour, nil, 5*commitTimeout)
	expect(time.Hour, 2*commitTimeout, ErrCannotRenew, 2*commitTimeout)
	expect(time.Hour, time.Hour, ErrCannotRenew, patientTimeout)
}

func TestRenewalWaitsAsLongAsAnyCommitTakes(t *testing.T) {
	const usual = 3 * commitTimeout
	var took time.Duration
	withRenewer(t, func(ctx context.Context) error { wait.Sleep(ctx, took); return ctx.Err() }, func(t *testing.T, r *Renewer) {
		r.opts.CommitTime = func() time.Duration { return usual }
		for limit, want := range map[time.Duration]error{usual: nil, usual + commitTimeout + 2*time.Second: ErrCannotRenew} {
			took = limit
			if _, _, err := r.Await(Caller{}, []state.KeepAlive{{ID: 1}}); !errors.Is(err, want) {
				t.Errorf("a commit of %v got %v, want %v", took, err, want)
			}
		}
	})
}

func TestPartitionedReplicaGivesUpAsSoonAsEachCallerAllows(t *testing.T) {
	const noticed = 300 * time.Millisecond
	withRenewer(t, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, func(t *testing.T, r *Renewer) {
		began := time.Now()
		r.opts.Verdict = changing(noticed, func(*health.Verdict) {}, func(v *health.Verdict) { v.Reason = health.Partitioned })
		var callers sync.WaitGroup
		for _, patience := range []time.Duration{0, time.Second} {
			callers.Go(func() {
				_, _, err := r.Await(Caller{Patience: patience}, []state.KeepAlive{{ID: 1}})
				if took, want := time.Since(began), max(noticed, patience); !errors.Is(err, ErrCannotRenew) || took != want {
					t.Errorf("got %v after %v, want a refusal after %v", err, took, want)
				}
			})
		}
		callers.Wait()
	})
}

func TestHolderOfAShortLeaseIsSentAwayWhileItCanStillRenewElsewhere(t *testing.T) {
	const ms = time.Millisecond
	short := Caller{Spare: 1500 * ms, Pause: 500 * ms}
	holding := func(keepAlives int) Caller {
		return Caller{Spare: short.Spare, Pause: short.Pause, Unanswered: func() int { return keepAlives }}
	}
	for name, c := range map[string]struct {
		Caller
		slowElsewhere    bool
		lastCommit, want time.Duration
	}{
		"quick commits":            {Caller: short, want: 400 * ms},
		"slow commits":             {Caller: short, lastCommit: 300 * ms, want: 600 * ms},
		"many keep-alives":         {Caller: holding(2500), want: 500 * ms},
		"too many to send again":   {Caller: holding(20_000), want: commitTimeout},
		"no time for two commits":  {Caller: short, lastCommit: 400 * ms, want: commitTimeout},
		"no time for the pause":    {Caller: Caller{Spare: 800 * ms, Pause: 500 * ms}, want: commitTimeout},
		"a move of unknown length": {Caller: Caller{Spare: 1500 * ms}, want: commitTimeout},
		"as slow elsewhere":        {Caller: short, slowElsewhere: true, want: patientTimeout},
	} {
		withRenewer(t, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, func(t *testing.T, r *Renewer) {
			began, verdict := time.Now(), new(health.Verdict)
			verdict.SlowElsewhere = c.slowElsewhere
			r.opts.Verdict, r.opts.LastCommit = func() *health.Verdict { return verdict }, func() time.Duration { return c.lastCommit }
			if _, _, err := r.Await(c.Caller, []state.KeepAlive{{ID: 1}}); !errors.Is(err, ErrCannotRenew) || time.Since(began) != c.want {
				t.Errorf("%s: got %v after %v, want a refusal after %v", name, err, time.Since(began), c.want)
			}
		})
	}
}

func TestHolderOfAShortLeaseSitsOutAnElection(t *testing.T) {
	const ms = time.Millisecond
	for election, want := range map[time.Duration]time.Duration{700 * ms: 700*ms + afterElection, 1200 * ms: commitTimeout} {
		withRenewer(t, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, func(t *testing.T, r *Renewer) {
			began := time.Now()
			r.opts.Verdict = changing(election, func(v *health.Verdict) { v.Electing = true }, func(*health.Verdict) {})
			r.opts.LastCommit = func() time.Duration { return 0 }
			if _, _, err := r.Await(Caller{Spare: 1500 * ms, Pause: 500 * ms}, []state.KeepAlive{{ID: 1}}); err == nil || time.Since(began) != want {
				t.Errorf("an election of %v: got %v after %v, want a refusal after %v", election, err, time.Since(began), want)
			}
		})
	}
}

// This is for the race detector, and in real time: synctest's clock would order the batch and its timer.
func TestCallerIsSentAwayOnceWhileItsBatchGoesOn(t *testing.T) {
	var cutOff health.Verdict
	cutOff.Reason = health.Partitioned
	answers, sentAway := make(chan error, 2), make(chan struct{})
	r := NewRenewer(RenewerOptions{
		Commit: func(context.Context, []state.KeepAlive, time.Time) (state.Result, error) {
			<-sentAway
			return state.Result{TTLs: []int64{1}}, nil
		},
		Verdict:    func() *health.Verdict { return &cutOff },
		CommitTime: func() time.Duration { return 0 },
		Logger:     slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	r.Renew(Caller{}, []state.KeepAlive{{ID: 1}}, func(_ []int64, _ int64, err error) { answers <- err })
	if err := <-answers; !errors.Is(err, ErrCannotRenew) {
		t.Errorf("the caller got %v", err)
	}
	close(sentAway)
	if r.batches.Wait(); len(answers) > 0 {
		t.Error("the caller was answered twice")
	}
}
