package lease

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// maxUnanswered is three whole fleets' worth, and keeps an entry to a few MB.
	// A keep-alive counts once more for each usualCredential bytes of its credential.
	maxUnanswered   = 1 << 17
	usualCredential = 256
	// A failed batch is retried for retryWindow, which outlasts an election, so
	// that a change of leader does not end every keep-alive stream.
	retryWindow = time.Second
	retryPause  = 50 * time.Millisecond
	// commitTimeout, beyond what any commit takes, leaves a client with a 5 s TTL time to renew elsewhere.
	commitTimeout = 2 * time.Second
	// patientTimeout replaces both limits while renewals are as slow elsewhere.
	// Sending clients away would then only add their reconnections to the load.
	patientTimeout = 20 * time.Second
	// cutOffPoll is how often a batch that is waiting asks whether its replica is cut off.
	cutOffPoll = 50 * time.Millisecond
)

// ErrCannotRenew is the one error of a renewal that a client sees. Clients
// reconnect on its code, usually to another replica.
var ErrCannotRenew = status.Error(codes.Unavailable, "swapline: this replica cannot renew leases now")

// RenewerOptions connects a Renewer to its replica.
type RenewerOptions struct {
	// Commit puts one renewal of these leases through the log.
	Commit func(ctx context.Context, all []state.KeepAlive) (state.Result, error)
	// SlowElsewhere reports whether a client would fare no better at another replica.
	SlowElsewhere func() bool
	// CutOff reports whether this replica hears too few others for any commit, so that no election would help.
	CutOff func() bool
	// CommitTime returns how long the voters' disks and the distance to them make any commit take.
	CommitTime func() time.Duration
	Spacing    batch.Spacing
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// A Renewer gathers keep-alives, from clients and downstream replicas alike,
// into few log entries.
type Renewer struct {
	opts       RenewerOptions
	batches    *batch.Batcher[renewal]
	running    context.Context
	stop       context.CancelFunc
	unanswered atomic.Int64 // the weight of the keep-alives
	failing    atomic.Bool  // the last batch failed: send clients elsewhere without retrying

	renewed, failed prometheus.Counter
}

type renewal struct {
	all  []state.KeepAlive
	done func(ttls []int64, revision int64, err error)
}

func weight(all []state.KeepAlive) (sum int64) {
	for _, k := range all {
		sum += 1 + int64(len(k.Credential.Token)+len(k.Credential.CommonName))/usualCredential
	}
	return sum
}

// NewRenewer returns a Renewer that works until the context given to Run ends.
func NewRenewer(opts RenewerOptions) *Renewer {
	declare := metric.In(opts.Metrics)
	r := &Renewer{
		opts:    opts,
		renewed: declare.Counter("swapline_lease_renewals_total", "Keep-alives that this replica put through the log."),
		failed:  declare.Counter("swapline_lease_renewals_failed_total", "Keep-alives that this replica could not put through the log."),
	}
	r.running, r.stop = context.WithCancel(context.Background())
	r.batches = batch.New(opts.Spacing, r.commit)
	return r
}

// Renew adds keep-alives to the next batch. It calls done exactly once, with each
// lease's TTL in seconds (0 if the lease is gone, or state.Unsettled) or with
// ErrCannotRenew. done must not block.
func (r *Renewer) Renew(pace batch.Pace, all []state.KeepAlive, done func(ttls []int64, revision int64, err error)) {
	if r.unanswered.Load() >= maxUnanswered || r.running.Err() != nil {
		r.fail(ErrCannotRenew, renewal{all, done})
		return
	}
	r.unanswered.Add(weight(all))
	r.batches.Add(pace, renewal{all, done})
}

// Await is Renew for a caller that can wait. The wait is bounded.
func (r *Renewer) Await(pace batch.Pace, all []state.KeepAlive) (ttls []int64, revision int64, err error) {
	finished := make(chan struct{})
	r.Renew(pace, all, func(gotTTLs []int64, gotRevision int64, gotErr error) {
		ttls, revision, err = gotTTLs, gotRevision, gotErr
		close(finished)
	})
	<-finished
	return ttls, revision, err
}

// Stranded reports whether clients should renew elsewhere at once. A short lease has no time for the usual limits.
func (r *Renewer) Stranded() bool { return r.opts.CutOff() && !r.opts.SlowElsewhere() }

// Run returns once ctx has ended and every renewal has been answered.
func (r *Renewer) Run(ctx context.Context) {
	<-ctx.Done()
	r.stop()
	r.batches.Wait()
}

func (r *Renewer) commit(renewals []renewal, info batch.Info) {
	var all []state.KeepAlive
	for _, one := range renewals {
		all = append(all, one.all...)
	}
	defer r.unanswered.Add(-weight(all))
	result, err := r.commitWithRetries(batch.WithPace(r.running, info.Pace), all)
	if err != nil {
		if !r.failing.Swap(true) && r.running.Err() == nil {
			r.opts.Logger.Warn("cannot renew leases; their clients will try another replica", "error", err)
		}
		r.fail(ErrCannotRenew, renewals...)
		return
	}
	r.failing.Store(false)
	r.renewed.Add(float64(len(all)))
	for _, one := range renewals {
		one.done(result.TTLs[:len(one.all)], result.Revision, nil)
		result.TTLs = result.TTLs[len(one.all):]
	}
}

// commitWithRetries may commit twice, which only lengthens the leases.
func (r *Renewer) commitWithRetries(ctx context.Context, all []state.KeepAlive) (state.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, patientTimeout)
	defer cancel()
	began := time.Now()
	defer time.AfterFunc(commitTimeout, func() {
		for ctx.Err() == nil && (r.opts.SlowElsewhere() || time.Since(began) < commitTimeout+r.opts.CommitTime()) {
			wait.Sleep(ctx, min(retryWindow, retryPause+r.opts.CommitTime()))
		}
		cancel()
	}).Stop()
	defer time.AfterFunc(cutOffPoll, func() {
		for ctx.Err() == nil && !r.Stranded() {
			wait.Sleep(ctx, cutOffPoll)
		}
		cancel()
	}).Stop()
	for ; ; time.Sleep(retryPause) {
		result, err := r.opts.Commit(ctx, all)
		if err == nil {
			err = result.Err
		}
		worthRetrying := r.opts.SlowElsewhere() || !r.failing.Load() && time.Since(began) < retryWindow
		if err == nil || ctx.Err() != nil || !worthRetrying {
			return result, err
		}
	}
}

func (r *Renewer) fail(err error, renewals ...renewal) {
	for _, one := range renewals {
		r.failed.Add(float64(len(one.all)))
		one.done(nil, 0, err)
	}
}
