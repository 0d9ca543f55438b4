// Package lease decides when a lease has run out, and batches the keep-alives that put that off.
//
// The leases themselves are in the replicated state, but their ages are not: a write for each keep-alive would cost
// too much. So each member has timers of its own, in memory, and only the leader acts on them. These rules keep
// a member that was paused, restarted or cut off from ending a lease whose holder is alive:
//
//  1. A timer starts no earlier than its grant or keep-alive was sent, and runs no faster than real time.
//     It can fire late, never early.
//  2. An expiry names the log index (stamp) that its lease had while the timer was due. The state machine drops it if
//     a keep-alive has been applied since. A timer is restarted without the log only if no expiry has named it.
//  3. Every lease in the file has a timer, or a rebuild is under way that will give it one.
//     Otherwise an abandoned lease would never end.
//  4. During a hold the clock stands still, and the state machine drops expiries too.
//  5. Timers that may have missed a renewal are made longer before they end a lease, or are lent (assurance.go).
//
// README.md follows a keep-alive and an expiry step by step.
package lease

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// A mass expiry goes in batches of expiryBatch leases. With expiriesInFlight of those, the applier always
	// has the next one, and a renewal or a write waits behind no more.
	expiryBatch      = 1024
	expiriesInFlight = 4
	// After a search that finds manyDue leases, the next follows at once. A linearizable read waits for all that is
	// committed, so leases that run out in a stream must end in one, and not in a heap for each checkInterval.
	manyDue = 32
	// MostSlowdown is how many times slower leases age while most renewals are held
	// up. The clock never stops for that, so an abandoned lease ends in any overload.
	MostSlowdown = 10
)

// TimerOptions connects Timers to its replica.
type TimerOptions struct {
	Pin func() *backend.View
	// HasLeader is called by Observe, so it must not wait for the applier.
	HasLeader, IsLeader func() bool
	// Blindness is how long HasLeader may stay true in an outage.
	Blindness time.Duration
	// Progress returns the applied index and the commit index.
	Progress func() (applied, committed uint64)
	// Slowdown says how many times slower than real time leases should age just
	// now: at least 1. It must not wait either.
	Slowdown func() int
	// LateSomewhere reports whether any member's renewals are late. It must not wait either.
	LateSomewhere func() bool
	// Stamp and Expire propose [state.StampLeases] and the end of these leases, and wait until that is applied. Several calls may run at once.
	Stamp, Expire func(context.Context, []state.LeaseStamp) error
	// ChangeHold does the same for a change of the hold.
	ChangeHold func(context.Context, state.Command) error
	// Presence asks every replica. It may wait.
	Presence func(context.Context) Presence
	// Self returns this member's ID.
	Self func() uint64
	// Readmit ends the excuse of a member that asks for a loan, or refuses to.
	Readmit func(member uint64) error
	// Redials holds expiries back after an outage.
	Redials *Redials
	// AutoHold is how long to hold the leases when most machines fall silent. Zero never does.
	AutoHold time.Duration
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Timers knows how long each lease has left and, on the leader, ends those that run out.
type Timers struct {
	opts    TimerOptions
	wake    wait.Signal
	late    wait.Signal // the timers may be well behind the leader's
	expired prometheus.Counter
	losses  losses
	applier applierWatch
	cutoff  *cutoff // nil unless leases are due; it belongs to Run, as do the next two
	// censusEnds is when the last census stops standing for a stream of expiries. It belongs to Run.
	censusEnds time.Duration
	present    Presence
	askedAt    time.Time

	mu        sync.Mutex
	clock     clock
	running   table
	rebuild   *rebuild // nil unless one is under way
	era       uint32   // counts the loans
	hold      hold
	assurance assurance
	former    formerConnections
}

// A cutoff is a moment at which leases were due. Their renewals may have been
// committed by then, so they are judged once the applier has reached that index.
type cutoff struct {
	at        time.Duration
	committed uint64
}

// A rebuild reads leases from a view while the applier moves on. Whatever the
// applier reports after the rebuild began is at least as new, and wins.
type rebuild struct {
	observed map[int64]bool
}

// NewTimers returns Timers that know of no lease; Rebuild loads those in the file.
func NewTimers(opts TimerOptions) *Timers {
	declare := metric.In(opts.Metrics)
	t := &Timers{
		opts:    opts,
		former:  formerConnections{},
		wake:    wait.NewSignal(),
		late:    wait.NewSignal(),
		expired: declare.Counter("swapline_lease_expiries_proposed_total", "Leases whose expiry this replica proposed as leader."),
	}
	t.clock = clock{hasLeader: opts.HasLeader, slowdown: t.slowdown, blindness: opts.Blindness, lastRead: time.Now()}
	t.hold.log = opts.Logger
	declare.GaugeFunc("swapline_lease_hold_seconds", "What is left of the hold that keeps leases from expiring, or 0.",
		func() float64 { _, left := t.Hold(); return left.Seconds() })
	declare.GaugeFunc("swapline_lease_redial_seconds", "How much longer leases wait for clients after an outage, or 0.",
		func() float64 { return opts.Redials.Left().Seconds() })
	declare.GaugeFunc("swapline_leases", "Leases being timed.",
		func() float64 { return float64(t.count()) })
	return t
}

func (t *Timers) slowdown() int {
	if t.applier.stuck.Load() {
		return MostSlowdown
	}
	return t.opts.Slowdown()
}

// Applied takes what a batch that the applier has just published means for leases.
// Unless it is zero, led is the term of the batch's last entry, which this member leads.
func (t *Timers) Applied(effects *state.Effects, led uint64) {
	t.noteExcuses(effects.Excused)
	if led != 0 {
		t.takeOffice(led)
	}
	t.observePromises(effects.Promises) // first, so that a later grant of the same ID wins
	t.Observe(effects.Leases)
	if effects.Hold != nil {
		t.ObserveHold(*effects.Hold)
	}
}

// Observe takes the grants, renewals and ends that the applier has just published.
func (t *Timers) Observe(changes []state.LeaseChange) {
	if len(changes) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.running.timers) == 0 {
		t.wake.Raise()
	}
	now := t.clock.now()
	const prefetched = 32 // about as many waits for memory as a processor can overlap
	for some := range slices.Chunk(changes, prefetched) {
		t.running.prefetch(some)
		for _, change := range some {
			t.restart(change, now, !change.OnlyStamped)
			if t.rebuild != nil {
				t.rebuild.observed[change.ID] = true
			}
		}
	}
}

// Rebuild forgets every timer and has Run start one, at full TTL, for each lease
// in the file. The applier calls it after a start or a swap; it returns at once.
func (t *Timers) Rebuild() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.beginRebuild()
}

// beginRebuild needs t.mu.
func (t *Timers) beginRebuild() {
	t.running, t.former = table{}, formerConnections{}
	t.rebuild = &rebuild{observed: map[int64]bool{}}
	t.assurance.lapses++
	t.assurance.forgot = t.assurance.lapses
	t.wake.Raise()
}

// Run rebuilds timers and expires leases until ctx ends.
func (t *Timers) Run(ctx context.Context) {
	for {
		err := t.finishRebuild()
		var next <-chan time.Time
		switch {
		case err != nil:
			t.opts.Logger.Warn("cannot read the leases; trying again", "error", err)
			next = time.After(checkInterval)
		case t.tendHold(ctx):
			next = time.After(checkInterval)
		case t.expireDue(ctx):
			next = time.After(cutoffPause)
		case t.count() > 0:
			next = time.After(checkInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
		case <-next:
		}
	}
}

// restart needs t.mu.
func (t *Timers) restart(change state.LeaseChange, now time.Duration, renewed bool) {
	if change.TTL == 0 {
		t.running.remove(change.ID)
		return
	}
	running, timed := t.running.get(change.ID)
	if timed && change.OnlyStamped {
		running.LeaseStamp = change.LeaseStamp
		t.running.set(running)
		return
	}
	fresh := timer{
		LeaseStamp: change.LeaseStamp, deadline: deadline(change.TTL, now), era: t.era,
		holder: t.holderAfter(change, running, now, renewed), granted: running.granted,
	}
	if !timed && renewed && change.Renewed != state.Unstamped { // a keep-alive leaves no stamp
		fresh.granted = change.Renewed
	}
	t.running.set(fresh)
}

func deadline(ttl int64, now time.Duration) time.Duration {
	// The longest TTL, 285 years, nearly fills a Duration.
	return now + min(time.Duration(ttl)*time.Second+slack, math.MaxInt64-now)
}

func (t *Timers) finishRebuild() error {
	t.mu.Lock()
	mine := t.rebuild
	t.mu.Unlock()
	if mine == nil {
		return nil
	}
	view := t.opts.Pin()
	defer view.Release()
	held, err := state.LeaseHold(view)
	if err != nil {
		return err
	}
	t.ObserveHold(held)
	err = state.Leases(view, func(stored state.LeaseChange) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.rebuild == mine && !mine.observed[stored.ID] {
			t.restart(stored, t.clock.now(), false)
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && t.rebuild == mine {
		t.rebuild = nil
		t.late.Raise()
	}
	return err
}

// expireDue ends the leases that are due, and reports whether to look again at once.
func (t *Timers) expireDue(ctx context.Context) (more bool) {
	now, applied, committed := t.look()
	if !t.opts.IsLeader() || t.cutoff == nil && len(t.due(now, 1)) == 0 {
		t.cutoff = nil
		return false
	}
	if t.cutoff == nil {
		t.cutoff = &cutoff{now, committed}
	}
	if t.applier.stuck.Load() {
		return false // the cutoff stands: in a run of long writes, the applier never reaches a fresh one in time
	}
	if applied < t.cutoff.committed {
		return true
	}
	at := t.cutoff.at
	t.cutoff = nil
	var found int
	err := t.whileWatching(func() (err error) {
		found, err = t.expireAll(ctx, at)
		return err
	})
	if err != nil {
		t.opts.Logger.Debug("lease expiry will be retried", "error", err)
		return false
	}
	return found >= manyDue || t.now()-at >= checkInterval
}

// expireAll ends the leases that were due at a time: the oldest first if they fit
// one batch, and otherwise in the file's order. A batch that fails holds up no other.
func (t *Timers) expireAll(ctx context.Context, at time.Duration) (found int, _ error) {
	// A census reads every timer, so the searches of a stream share one for a checkInterval.
	// It has already found the holders of their leases silent, since that takes only half of a TTL.
	needsCensus := at >= t.censusEnds
	if needsCensus {
		if held, err := t.holdForOutage(ctx, at); held {
			return 0, err
		}
	}
	all := t.due(at, math.MaxInt)
	if needsCensus && len(all) >= manyDue {
		t.censusEnds = at + checkInterval
	}
	if len(all) > expiryBatch {
		slices.SortFunc(all, func(a, b timer) int { return state.CompareLeaseIDs(a.ID, b.ID) })
	} else {
		slices.SortFunc(all, func(a, b timer) int { return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.ID, b.ID)) })
	}
	var batches errgroup.Group
	batches.SetLimit(expiriesInFlight)
	for some := range slices.Chunk(all, expiryBatch) {
		if ctx.Err() != nil || !t.opts.IsLeader() {
			break
		}
		batches.Go(func() error { return t.expire(ctx, at, some) })
	}
	return len(all), batches.Wait()
}

// expire stamps the leases that need it, and then ends those that are still due.
func (t *Timers) expire(ctx context.Context, at time.Duration, some []timer) error {
	stamped, unstamped := t.stillDue(at, some)
	if len(unstamped) > 0 {
		if err := t.opts.Stamp(ctx, unstamped); err != nil {
			return err
		}
		stamped, _ = t.stillDue(at, some)
	}
	if len(stamped) == 0 {
		return nil
	}
	err := t.opts.Expire(ctx, stamped)
	if err == nil {
		t.expired.Add(float64(len(stamped)))
		t.losses.note(len(stamped), t.count(), t.opts.Logger)
	}
	return err
}

// look returns the lease clock's time, and the applier's progress after that time.
func (t *Timers) look() (now time.Duration, applied, committed uint64) {
	now = t.now()
	applied, committed = t.opts.Progress()
	t.applier.look(applied, committed)
	return now, applied, committed
}

// whileWatching keeps reading the clock and watching the applier, since an expiry may be a job, or wait behind one.
func (t *Timers) whileWatching(expire func() error) error {
	ended := make(chan error)
	go func() { ended <- expire() }()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(checkInterval):
			t.look()
		}
	}
}

func (t *Timers) now() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.clock.now()
	if t.clock.missed >= grace {
		t.clock.missed = 0
		t.late.Raise()
	}
	return now
}

// due returns up to so many of the timers that had run out at a time.
func (t *Timers) due(at time.Duration, most int) []timer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.running.due(t.dueAt(at), most)
}

// stillDue returns the present stamps of leases that were found due. It leaves out those
// to which a renewal, an outage or a late member has given more time since.
func (t *Timers) stillDue(at time.Duration, found []timer) (stamped, unstamped []state.LeaseStamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	test := t.dueAt(at)
	for _, one := range found {
		switch running, ok := t.running.get(one.ID); {
		case !ok || !test.holdsFor(running):
		case running.Renewed == state.Unstamped:
			unstamped = append(unstamped, running.LeaseStamp)
		default:
			running.holder.expiring = true
			t.running.set(running)
			stamped = append(stamped, running.LeaseStamp)
		}
	}
	return stamped, unstamped
}

// dueAt finds the timers that have run out, both at a time and now. It needs t.mu.
func (t *Timers) dueAt(at time.Duration) dueTest {
	test := dueTest{now: min(at, t.clock.now()), redials: t.opts.Redials.current()}
	if t.opts.LateSomewhere() || time.Since(t.clock.stoppedAt) < grace {
		test.grace = grace
	}
	return test
}

// Any reports whether any lease is being timed.
func (t *Timers) Any() bool { return t.count() > 0 }

func (t *Timers) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.running.timers)
}
