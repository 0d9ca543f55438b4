package lease

// A gRPC client waits longer after each dial that fails: about as long as it has been trying, up to two
// minutes and a fifth. So when an outage ends, most clients are asleep, and a lease could run out before its holder
// dials again. The leader therefore ends no lease for about as long as the outage lasted. Leases age meanwhile.
//
// A member cannot tell an outage from its own absence. So once it follows a leader, it takes that leader's wait.

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// A ServiceRecord keeps across restarts the time at which all clients could last be connected.
type ServiceRecord interface {
	// LastServed returns the zero time if none has been recorded.
	LastServed() time.Time
	NoteServed(time.Time) error
}

// Redials knows whether clients may still be waiting to dial after an outage.
type Redials struct {
	serving func() bool
	record  ServiceRecord
	logger  *slog.Logger
	// began is raised when a wait begins, so that a member asks its leader.
	began wait.Signal

	mu sync.Mutex
	// servedAt is when the cluster was last seen to serve. It is zero until it has, in this run.
	servedAt time.Time
	// Clients may have been failing to dial from since, and may sleep until ends. Both are zero if none may.
	since, ends time.Time
}

// NewRedials takes a function that reports whether the cluster has a leader with a majority. It must not wait.
func NewRedials(serving func() bool, record ServiceRecord, logger *slog.Logger) *Redials {
	return &Redials{serving: serving, record: record, logger: logger, began: wait.NewSignal(), since: record.LastServed()}
}

// Run watches for outages, and keeps the record, until ctx ends.
func (r *Redials) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { // apart, since a slow disk is no outage
		for wait.Sleep(ctx, checkInterval) {
			r.Left()
		}
	})
	var recorded time.Time
	for wait.Sleep(ctx, checkInterval) {
		connected := r.lastConnected()
		if connected.Sub(recorded).Abs() < recordInterval {
			continue
		}
		if err := r.record.NoteServed(connected); err != nil {
			r.logger.Debug("cannot record that the cluster serves", "error", err)
		}
		recorded = connected
	}
}

// lastConnected stands still during a wait, since a second outage would find some clients still asleep.
func (r *Redials) lastConnected() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.servedAt.IsZero() || r.since.IsZero() {
		return r.servedAt
	}
	return r.since
}

// Left returns how much longer leases wait for clients to dial.
func (r *Redials) Left() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.look(now)
	return max(r.ends.Sub(now), 0)
}

// look needs r.mu.
func (r *Redials) look(now time.Time) {
	if !r.serving() {
		return
	}
	restarted := r.servedAt.IsZero()
	switch {
	case restarted && r.since.IsZero():
		// This is a new disk.
	case restarted || now.Sub(r.servedAt) >= leastOutage:
		if r.since.IsZero() {
			r.since = r.servedAt
		}
		outage := max(now.Sub(r.since), leastOutage)
		r.ends = now.Add(min(outage, longestRedial) + redialMargin)
		r.began.Raise()
	case now.After(r.ends):
		r.since, r.ends = time.Time{}, time.Time{}
	}
	r.servedAt = now
}

// A redialWait passes from the leader to a member. It is zero if there is none.
type redialWait struct {
	// past is the time since the outage began.
	past, left time.Duration
}

func (r *Redials) lend() redialWait {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.look(now)
	if !r.ends.After(now) {
		return redialWait{}
	}
	return redialWait{past: max(now.Sub(r.since), 0), left: r.ends.Sub(now)}
}

// borrow replaces this member's wait with the leader's.
func (r *Redials) borrow(leaders redialWait) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.servedAt, r.since, r.ends = now, time.Time{}, time.Time{}
	if leaders.left > 0 {
		r.since, r.ends = now.Add(-leaders.past), now.Add(leaders.left)
	}
}
