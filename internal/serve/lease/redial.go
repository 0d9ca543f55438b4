package lease

// A gRPC client waits longer after each dial that fails: about as long as it has been trying, up to two
// minutes and a fifth. So when an outage ends, most clients are asleep, and a lease could run out before its holder
// dials again. The leader therefore ends no lease for about as long as the outage lasted. Leases age meanwhile.
// One that is granted after the outage does not wait. A renewal proves less: it may have lain in a socket since before.
//
// An outage during that wait adds to what is left of it, since the same clients may still be asleep. So that
// outages which keep coming keep no abandoned lease, one ends anyway once it is overdue by the longest of those waits.
//
// A member cannot tell an outage from its own absence. So once it follows a leader, it takes that leader's wait.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

var errNotServing = errors.New("the cluster does not serve yet")

// A ServiceRecord keeps across restarts the time at which all clients could last be connected.
type ServiceRecord interface {
	// LastServed returns the last run's record, or the zero time. It must not wait.
	LastServed() time.Time
	NoteServed(time.Time) error
}

// RedialOptions connects Redials to its replica. None of the functions may wait.
type RedialOptions struct {
	// Serving reports whether the cluster has a leader with a majority, which is noticed a little late.
	Serving func() bool
	// KnowsLeader is true as soon as one is elected.
	KnowsLeader func() bool
	// LastIndex returns the end of this member's log.
	LastIndex func() uint64
	Record    ServiceRecord
	Logger    *slog.Logger
}

// Redials knows whether clients may still be waiting to dial after an outage.
type Redials struct {
	opts RedialOptions
	// began is raised when a wait begins, so that a member asks its leader.
	began wait.Signal

	mu sync.Mutex
	// servedAt is when the cluster was last seen to serve. It is zero until it has, in this run.
	servedAt time.Time
	wait     redialWait
	// leaderlessIndex is where the log ended when no leader was known, since servedAt. Otherwise it is zero.
	leaderlessIndex uint64
}

// A redialWait is zero once clients have had their time.
type redialWait struct {
	// left counts only the time in which the cluster serves.
	left time.Duration
	// longest is the most that left has been.
	longest time.Duration
	// index is the last entry from before the outage's end.
	index uint64
}

// holdsBack returns how long a lease must be overdue to end, if it was granted at that index.
func (w redialWait) holdsBack(granted uint64) time.Duration {
	if granted > w.index {
		return 0
	}
	return w.longest
}

// backOff is what the clients' pauses between dials add to the wait.
func (w redialWait) backOff() time.Duration { return max(w.left-redialMargin, 0) }

func (w redialWait) afterOutage(length time.Duration, index uint64) redialWait {
	left := min(w.backOff()+max(length, leastOutage), longestRedial) + redialMargin
	return redialWait{left: left, longest: max(w.longest, left), index: index}
}

func (w redialWait) afterService(length time.Duration) redialWait {
	if length >= w.left {
		return redialWait{}
	}
	w.left -= length
	return w
}

// NewRedials must be called before the member knows a leader.
func NewRedials(opts RedialOptions) *Redials {
	return &Redials{opts: opts, began: wait.NewSignal(), leaderlessIndex: opts.LastIndex()}
}

// Run watches for outages, and keeps the record, until ctx ends.
func (r *Redials) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { // apart, since a slow disk is no outage
		for wait.Sleep(ctx, checkInterval) {
			r.current()
		}
	})
	var recorded time.Time
	for wait.Sleep(ctx, checkInterval) {
		connected := r.lastConnected()
		if connected.Sub(recorded).Abs() < recordInterval {
			continue
		}
		if err := r.opts.Record.NoteServed(connected); err != nil {
			r.opts.Logger.Debug("cannot record that the cluster serves", "error", err)
		}
		recorded = connected
	}
}

// lastConnected is set back during a wait, so that a restart adds to what is left of that.
func (r *Redials) lastConnected() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.servedAt.Add(-r.wait.backOff())
}

// Left returns how much longer leases wait for clients to dial.
func (r *Redials) Left() time.Duration { return r.current().left }

func (r *Redials) current() redialWait {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.opts.Serving() {
		index := r.opts.LastIndex()
		if !r.opts.KnowsLeader() {
			r.leaderlessIndex = index
		}
		return r.wait
	}
	now := time.Now()
	last, restarted := r.servedAt, r.servedAt.IsZero()
	if restarted {
		last = r.opts.Record.LastServed()
	}
	switch gap := now.Sub(last); {
	case last.IsZero(): // a new disk
	case restarted || gap >= leastOutage:
		index := cmp.Or(r.leaderlessIndex, r.opts.LastIndex())
		r.wait = r.wait.afterOutage(min(gap, longestRedial), index)
		r.began.Raise()
	default:
		r.wait = r.wait.afterService(gap)
	}
	r.servedAt, r.leaderlessIndex = now, 0
	return r.wait
}

// lend fails until this leader has noticed that an outage is over, since its wait begins only then.
func (r *Redials) lend() (redialWait, error) {
	if !r.opts.Serving() {
		return redialWait{}, errNotServing
	}
	return r.current(), nil
}

// borrow replaces this member's wait with the leader's.
func (r *Redials) borrow(leaders redialWait) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.servedAt, r.wait = time.Now(), leaders
}
