package lease

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
)

const (
	// maxUnanswered is the room that every replica has.
	// A keep-alive counts once more for each usualCredential bytes of its credential.
	maxUnanswered   = 1 << 17
	usualCredential = 256
	// RoomForRepeats holds what 250,000 clients send while their answers are 4 s late: etcd's Go client asks again
	// every 500 ms. The leader merges the repeats that it has room for. Refusing them only brings them back.
	RoomForRepeats = 2_000_000
)

// ErrCannotRenew is the one error of a renewal that a client sees. Clients
// reconnect on its code, usually to another replica.
var ErrCannotRenew = status.Error(codes.Unavailable, "swapline: this replica cannot renew leases now")

var (
	errPartitioned = errors.New("this replica is partitioned from the cluster")
	errNoTime      = errors.New("a short lease cannot wait any longer for the leader's answer")
)

// RenewerOptions connects a Renewer to its replica.
type RenewerOptions struct {
	// Commit puts one renewal of these leases through the log. It tries until ctx ends, and may commit twice, which only lengthens them.
	// Unless due is zero, the answer is needed by then.
	Commit  func(ctx context.Context, all []state.KeepAlive, due time.Time) (state.Result, error)
	Verdict func() *health.Verdict
	// CommitTime returns how long the voters' disks and the distance to them make any commit take.
	CommitTime func() time.Duration
	// LastCommit returns how long the last one took. Without it, no caller is sent away for lack of time. That suits
	// a read replica: on its longer path, a commit that has just become slow would leave a holder no second try.
	LastCommit func() time.Duration
	// SpareRoom is how many more keep-alives than usual may be under way.
	SpareRoom int64
	Spacing   batch.Spacing
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// A Renewer gathers keep-alives, from clients and downstream replicas alike,
// into few log entries.
type Renewer struct {
	opts    RenewerOptions
	batches *batch.Batcher[renewal]
	running context.Context
	stop    context.CancelFunc
	room    *semaphore.Weighted // for the weight of the keep-alives that are under way
	taken   atomic.Int64        // of the room
	failing atomic.Bool
	// deserted counts the batches that go on without some of their callers.
	deserted atomic.Int32

	renewed, failed prometheus.Counter
}

// A Caller says how a client's keep-alives are treated.
type Caller struct {
	Pace batch.Pace
	// Patience is how long they are tried at least, though the replica is partitioned or has no room.
	Patience time.Duration
	// Spare, unless it is zero, is how long the client can do without an answer before it gives
	// its lease up. Pause is how much of that it spends after a refusal, before it tries elsewhere.
	// It is zero if a refusal may cost more than time that is known.
	Spare, Pause time.Duration
	// Unanswered, if set, counts the keep-alives that the client is waiting for.
	Unanswered func() int
}

// backlog returns how much of a wait the caller's own keep-alives can explain. Another way
// leads to the same leader, which would then have them all to apply once more.
func (c Caller) backlog() time.Duration {
	if c.Unanswered == nil {
		return 0
	}
	return WorkOf(c.Unanswered())
}

// WorkOf returns how long so many keep-alives may take though nothing is broken.
func WorkOf(keepAlives int) time.Duration { return time.Duration(keepAlives) * starvedRenewal }

type renewal struct {
	Caller
	came   time.Time
	all    []state.KeepAlive
	weight int64
	done   func(ttls []int64, revision int64, err error)
}

func weight(all []state.KeepAlive) (sum int64) {
	for _, k := range all {
		sum += 1 + int64(len(k.Credential.Token)+len(k.Credential.CommonName))/usualCredential
	}
	return min(sum, maxUnanswered)
}

// NewRenewer returns a Renewer that works until the context given to Run ends.
func NewRenewer(opts RenewerOptions) *Renewer {
	declare := metric.In(opts.Metrics)
	r := &Renewer{
		opts:    opts,
		room:    semaphore.NewWeighted(maxUnanswered + opts.SpareRoom),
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
func (r *Renewer) Renew(c Caller, all []state.KeepAlive, done func(ttls []int64, revision int64, err error)) {
	one := renewal{c, time.Now(), all, weight(all), done}
	if r.running.Err() != nil || !r.takeRoom(one) {
		r.fail(one)
		return
	}
	r.taken.Add(one.weight)
	r.batches.Add(c.Pace, one)
}

// Roomy reports whether most of the usual room for keep-alives is free.
func (r *Renewer) Roomy() bool { return r.taken.Load() < maxUnanswered/2 }

func (r *Renewer) takeRoom(one renewal) bool {
	if r.room.TryAcquire(one.weight) {
		return true
	}
	ctx, cancel := context.WithDeadline(r.running, one.came.Add(one.Patience))
	defer cancel()
	return r.room.Acquire(ctx, one.weight) == nil
}

// Await is Renew for a caller that can wait. The wait is bounded.
func (r *Renewer) Await(c Caller, all []state.KeepAlive) (ttls []int64, revision int64, err error) {
	finished := make(chan struct{})
	r.Renew(c, all, func(gotTTLs []int64, gotRevision int64, gotErr error) {
		ttls, revision, err = gotTTLs, gotRevision, gotErr
		close(finished)
	})
	<-finished
	return ttls, revision, err
}

// Failing reports whether a renewal has failed since the last that succeeded, or one that was refused still has no answer.
func (r *Renewer) Failing() bool { return r.failing.Load() || r.deserted.Load() > 0 }

// Run returns once ctx has ended and every renewal has been answered.
func (r *Renewer) Run(ctx context.Context) {
	<-ctx.Done()
	r.stop()
	r.batches.Wait()
}

func (r *Renewer) commit(renewals []renewal, info batch.Info) {
	all, room := gather(renewals)
	defer r.room.Release(room)
	defer r.taken.Add(-room)
	ctx, cancel := context.WithTimeout(batch.WithPace(r.running, info.Pace), patientTimeout)
	defer cancel()
	due := r.due(renewals) // before watch may change them
	began, watched := time.Now(), make(chan struct{})
	watcher := time.AfterFunc(leastTry, func() {
		defer close(watched)
		defer cancel()
		r.watch(ctx, began, renewals)
	})
	result, err := r.commitInParts(ctx, all, due)
	if cancel(); !watcher.Stop() {
		<-watched
	}
	if err = cmp.Or(err, result.Err); err != nil {
		r.warn(err)
		r.fail(renewals...)
		return
	}
	r.failing.Store(false)
	r.renewed.Add(float64(len(all)))
	for _, one := range renewals {
		if one.done != nil {
			one.done(result.TTLs[:len(one.all)], result.Revision, nil)
		}
		result.TTLs = result.TTLs[len(one.all):]
	}
}

// gather returns the keep-alives of a batch, and their weight.
func gather(renewals []renewal) (all []state.KeepAlive, weight int64) {
	count := 0
	for i := range renewals {
		count += len(renewals[i].all)
		weight += renewals[i].weight
	}
	all = make([]state.KeepAlive, 0, count)
	for i := range renewals {
		all = append(all, renewals[i].all...)
	}
	return all, weight
}

// due returns when the most pressed of a batch's callers needs its answer. It is zero if none is pressed, or if haste would only add to an overload.
// A path that has just grown longer makes the voters late too, but then shows in the time that any commit takes.
func (r *Renewer) due(renewals []renewal) (due time.Time) {
	for _, one := range renewals {
		if one.Spare == 0 || one.backlog() > leastTry {
			continue
		}
		if needed := one.came.Add(one.Spare - margin); due.IsZero() || needed.Before(due) {
			due = needed
		}
	}
	if due.IsZero() || r.opts.Verdict().SlowElsewhere && r.opts.CommitTime() < margin {
		return time.Time{}
	}
	return due
}

// limit returns how long a caller waits before it is sent away, and why. With no error, it waits as long as its batch.
// A caller that is only short of time waits for least, at least.
func (r *Renewer) limit(c Caller, verdict *health.Verdict, least time.Duration) (_ time.Duration, why error) {
	if verdict.ForStream(health.Renewal) == health.Redirect {
		return c.Patience, errPartitioned
	}
	limit := c.Spare - c.Pause - margin
	if c.Pause == 0 || limit <= 0 || r.opts.LastCommit == nil || noBetterElsewhere(verdict) {
		return 0, nil
	}
	// A verdict would come too late. A wrong guess costs the client only its pause, if a commit still fits in after that.
	last := r.opts.LastCommit()
	if limit = max(limit, least, r.opts.CommitTime(), 2*last) + c.backlog(); limit+c.Pause+last >= c.Spare {
		return 0, nil
	}
	return limit, errNoTime
}

func noBetterElsewhere(v *health.Verdict) bool { return v.SlowElsewhere || v.Electing }

// watch returns when a batch has had its time. Before that it sends away the callers who have reached
// their limits, and clears their done. The batch goes on without them, since its fate decides the verdict.
func (r *Renewer) watch(ctx context.Context, began time.Time, renewals []renewal) {
	var (
		deserted     int32
		excusedUntil time.Time
	)
	defer func() { r.deserted.Add(-deserted) }()
	for {
		verdict, next := r.opts.Verdict(), began.Add(commitTimeout+r.opts.CommitTime())
		if verdict.SlowElsewhere {
			next = began.Add(patientTimeout)
		}
		if time.Until(next) <= 0 {
			return
		}
		for i, one := range renewals {
			switch limit, why := r.limit(one.Caller, verdict, excusedUntil.Sub(one.came)); {
			case why == nil, one.done == nil:
			case time.Since(one.came) >= limit:
				r.deserted.Add(1 - deserted)
				r.warn(why)
				r.fail(one)
				renewals[i].done, deserted = nil, 1
			case one.came.Add(limit).Before(next):
				next = one.came.Add(limit)
			}
		}
		select {
		case <-verdict.Changed:
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return
		}
		if noBetterElsewhere(verdict) {
			excusedUntil = time.Now().Add(afterElection)
		}
	}
}

func (r *Renewer) warn(why error) {
	if !r.failing.Swap(true) && r.running.Err() == nil {
		r.opts.Logger.Warn("cannot renew leases; their clients will try another replica", "error", why)
	}
}

func (r *Renewer) fail(renewals ...renewal) {
	for _, one := range renewals {
		if one.done != nil {
			r.failed.Add(float64(len(one.all)))
			one.done(nil, 0, ErrCannotRenew)
		}
	}
}
