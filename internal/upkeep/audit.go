package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// AuditOptions configures an Audit.
type AuditOptions struct {
	// Interval is how often the leader starts an audit. Zero goes by the store's size.
	Interval time.Duration
	// Build names the code that applies entries and stores them: the release, and its storage engine.
	Build func() string
	// StateHashes offers this replica's hash to the others. It returns the latest
	// of each member, and which of them vote.
	StateHashes func(own raftnode.StateHash) (hashes map[uint64]raftnode.StateHash, voters []uint64)
	// AnyDisputed reports whether some member waits for a verdict. It is false on a read replica.
	AnyDisputed func() bool
	// Cleared returns the index of the last dispute that any member is known to have come through. Only members call it.
	Cleared func() uint64
	// Attached reports whether a read replica has caught up with an upstream that is in no dispute. Only they call it.
	Attached func() bool
	// Withdraw ends what clients have open, once this replica's state is in dispute.
	Withdraw func()
	// Resign stops a replica that was outvoted, so that it rejoins with the others' state.
	Resign func(*store.Doubt)
}

// An Audit finds a replica whose state differs from the others'. The leader puts
// a marker into the log, every replica hashes the view at the marker, and the
// members tell each other the hashes. Every disagreement is reported, and
// [judge] says when one is clear enough to act on.
type Audit struct {
	AuditOptions
	replica Replica
	started time.Time // when the last audit was, by this replica
	retrial time.Duration
	// owed is set from a dispute until an audit after it, for which read replicas wait.
	owed     bool
	disputes disputes
	// idleSince is when a read replica in dispute last had more to do than wait for a verdict.
	idleSince time.Time
	// hashing is set while a view is hashed, and took is how long the last one did.
	hashing atomic.Bool
	took    atomic.Int64

	// views has room for the one view that waits to be hashed, and skipped counts those that a newer one pushed out.
	views   chan heldView
	skipped atomic.Int64
	// offered is the last hash that the others were given.
	offering sync.Mutex
	offered  raftnode.StateHash
	// agreed is the last verdict, for read replicas to compare with.
	agreed atomic.Pointer[raftnode.StateHash]

	decided, mismatches, dropped prometheus.Counter
	differing                    prometheus.Gauge
}

// A heldView is the view at a marker. A defragmentation waits for its release.
type heldView struct {
	*backend.View
	endInspection func()
}

func (v heldView) release() {
	v.Release()
	v.endInspection()
}

// round is this replica's part in one audit.
type round struct {
	own      raftnode.StateHash
	hashed   time.Time
	took     time.Duration
	decided  bool
	reported []uint64 // the members that were logged as differing
}

// NewAudit returns an Audit that the caller must Run.
func NewAudit(r Replica, options AuditOptions) *Audit {
	declare := metric.In(r.Metrics)
	a := &Audit{
		AuditOptions: options, replica: r, started: time.Now(), retrial: minRetrial, disputes: disputes{replica: r, withdraw: options.Withdraw}, views: make(chan heldView, 1),
		decided:    declare.Counter("swapline_audits_total", "Hashes of the whole state on which a majority has agreed."),
		mismatches: declare.Counter("swapline_audit_mismatches_total", "Members seen with a hash that differs from this replica's."),
		dropped:    declare.Counter("swapline_audits_dropped_total", "Audits that this replica could not hash, or that came to no verdict."),
		differing:  declare.Gauge("swapline_audit_differing_members", "Members whose hash differed from this replica's, when last compared."),
	}
	declare.GaugeFunc("swapline_audit_disputed", "1 while this replica answers nothing from its state, which differs from a voter's with no verdict.",
		func() float64 { return metric.Flag(r.Store.Disputed()) })
	a.agreed.Store(new(raftnode.StateHash))
	return a
}

// Tend has the leader start an audit if one is due. It is called about once a second, in a dispute too.
func (a *Audit) Tend(ctx context.Context) error {
	if a.replica.Store.Identity().ReadReplica {
		a.awaitVerdict()
		return nil
	}
	a.disputes.clear(a.Cleared())
	a.owed = a.owed || a.AnyDisputed()
	if a.replica.Store.Disputed() && !a.opposed() {
		if err := a.disputes.settleIfUnopposed(); err != nil {
			return err
		}
	}
	if !a.due() {
		return nil
	}
	a.started = time.Now()
	disputed := a.AnyDisputed()
	err := a.replica.Propose(ctx, state.Audit())
	a.owed = a.owed && (disputed || err != nil)
	return err
}

// awaitVerdict has a read replica give up its file, if the voters' dispute is over and no verdict comes to clear it.
// One that has itself been seen to differ, from another build, keeps it.
func (a *Audit) awaitVerdict() {
	open := a.replica.Store.Dispute()
	switch {
	case open == nil || len(open.With) > 0 || !a.Attached() || a.hashing.Load():
		a.idleSince = time.Time{}
	case a.idleSince.IsZero():
		a.idleSince = time.Now()
	case time.Since(a.idleSince) > resultTimeout+2*time.Duration(a.took.Load()):
		a.Resign(&store.Doubt{Reason: fmt.Sprintf("the voters differed at index %d, and no audit has told which side this file is a copy of", open.Index)})
	}
}

// opposed reports whether a voter differs by its latest hash, which may have come since the last comparison.
func (a *Audit) opposed() bool {
	a.offering.Lock()
	defer a.offering.Unlock()
	hashes, voters := a.StateHashes(a.offered)
	return len(judge(a.offered, hashes, voters).opposed) > 0
}

func (a *Audit) due() bool {
	leading, disputed, idle := a.replica.Leading(), a.AnyDisputed(), time.Since(a.started)
	if !leading || !disputed {
		a.retrial = minRetrial
	} else if idle >= a.retrial {
		a.retrial = min(2*a.retrial, maxRetrial)
		return true
	}
	return leading && (a.owed && !disputed || idle >= a.interval())
}

func (a *Audit) interval() time.Duration {
	_, inUse := a.replica.Store.Backend.Size()
	return cmp.Or(a.Interval, auditPace(inUse))
}

// Offer takes the view at a marker from the applier. It does not block.
func (a *Audit) Offer(view *backend.View) {
	view.Retain()
	select {
	case older := <-a.views: // the others' hashes are for the newest
		older.release()
		a.skipped.Add(1)
	default:
	}
	a.views <- heldView{view, a.replica.Store.Backend.BeginInspection()}
}

// VotersDiffer puts a read replica in dispute, until a verdict at index or later.
func (a *Audit) VotersDiffer(index uint64) { a.disputes.share(index) }

// Replaced ends a read replica's dispute, since it has a file that has come through those up to cleared.
func (a *Audit) Replaced(cleared uint64) { a.disputes.drop(cleared) }

// Agreed returns the last hash that the voters decided on, or that mixed builds favoured.
func (a *Audit) Agreed() raftnode.StateHash { return *a.agreed.Load() }

// Close releases a view that was never hashed. Run and the applier must have stopped.
func (a *Audit) Close() {
	if len(a.views) > 0 {
		(<-a.views).release()
	}
}

// Run hashes the view at each marker and compares the hashes, until ctx ends.
func (a *Audit) Run(ctx context.Context) {
	var (
		current *round
		compare <-chan time.Time
	)
	for {
		select {
		case <-ctx.Done():
			return
		case view := <-a.views:
			next := a.hash(ctx, view)
			if next == nil {
				continue
			}
			if current != nil && !current.decided {
				a.compare(current) // the others may have finished meanwhile
			}
			if current != nil && !current.decided {
				a.drop(1, "too few independent voters agreed on a hash", "index", current.own.Index)
			}
			current, compare = next, time.After(0)
		case <-compare:
			if !a.compare(current) {
				compare = time.After(comparePause + time.Since(current.hashed)/16) // a member may be down for long
			}
		}
	}
}

// hash releases the view, and returns nil if it could not be hashed.
func (a *Audit) hash(ctx context.Context, view heldView) *round {
	defer view.release()
	index, began := view.Mark().Index, time.Now()
	a.hashing.Store(true)
	hash, err := state.Hash(ctx, view.View)
	a.took.Store(int64(time.Since(began)))
	a.hashing.Store(false)
	if skipped := a.skipped.Swap(0); skipped > 0 {
		a.drop(skipped, "an earlier one was still being hashed", "count", skipped)
	}
	if err != nil {
		if ctx.Err() == nil {
			a.drop(1, err.Error(), "index", index)
		}
		return nil
	}
	own := raftnode.StateHash{Audit: raftnode.Audit{Index: index, Hash: hash}, Origin: a.replica.Store.Origin(), Build: xxhash.Sum64String(a.Build())}
	return &round{own: own, hashed: time.Now(), took: time.Since(began)}
}

func (a *Audit) drop(count int64, reason string, key string, value any) {
	a.dropped.Add(float64(count))
	a.replica.Logger.Warn("an audit was dropped", "reason", reason, key, value)
}

// compare acts on the hashes so far, and reports whether all are in.
func (a *Audit) compare(r *round) (complete bool) {
	a.offering.Lock()
	a.offered = r.own
	hashes, voters := a.StateHashes(r.own)
	a.offering.Unlock()
	v := judge(r.own, hashes, voters)
	if a.replica.Store.Version() < compat.Newest {
		v = v.inUpgrade()
	}
	for _, id := range v.differing {
		if !slices.Contains(r.reported, id) {
			r.reported = append(r.reported, id)
			a.mismatches.Inc()
			a.replica.Logger.Error("another replica's state differs from this one's", "member", strconv.FormatUint(id, 16), "index", r.own.Index,
				"hash", strconv.FormatUint(r.own.Hash, 16), "itsHash", strconv.FormatUint(hashes[id].Hash, 16), "mixedBuilds", v.mixed)
		}
	}
	if len(r.reported) > 0 || v.decided {
		a.differing.Set(float64(len(r.reported)))
	}
	if !r.decided {
		a.disputes.weigh(r, v)
	}
	if !r.decided && v.favoured {
		a.publish(r.own, v)
	}
	if v.decided && !r.decided {
		r.decided = true
		a.accept(r.own, v.hash)
	}
	return v.complete
}

// publish gives read replicas the hash to compare with.
func (a *Audit) publish(own raftnode.StateHash, v auditResult) {
	agreed := own
	agreed.Hash = v.hash
	if v.mixed { // as the hash of no build, it puts one that differs in dispute, and takes nobody's disk
		agreed = raftnode.StateHash{Audit: agreed.Audit}
	}
	a.agreed.Store(&agreed)
}

func (a *Audit) accept(own raftnode.StateHash, hash uint64) {
	a.decided.Inc()
	if own.Hash != hash {
		a.Resign(&store.Doubt{Reason: fmt.Sprintf("at index %d its state has hash %x, and the majority's %x", own.Index, own.Hash, hash), Keep: true})
	} else if err := a.replica.Store.Confirm(own.Index); err != nil {
		a.replica.Logger.Warn("cannot note that the audit has confirmed a received file", "error", err)
	}
}
