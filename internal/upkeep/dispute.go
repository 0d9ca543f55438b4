package upkeep

// Replicas that differ with no verdict are in dispute. Any of them may be the wrong one, so
// none answers from its state. That outlasts a restart, and ends with a verdict, or once an
// operator has chosen by replacing or removing the voters on the other side.

import (
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// ballotPatience is how long a voter that is up has to give the ballot that may bring
// a verdict, on top of twice the time that hashing took here.
const ballotPatience = 5 * time.Second

// disputes opens and settles this replica's.
type disputes struct {
	replica  Replica
	withdraw func()
	// auditOwed is set when a dispute ends with no verdict, since read replicas may have copies of the side that left. Only Tend uses it.
	auditOwed bool

	mu sync.Mutex
	// since is when a difference was first seen after the last verdict.
	since time.Time
}

// weigh acts on the ballots so far, of a round that has had no verdict before.
func (d *disputes) weigh(r *round, v verdict) {
	d.mu.Lock()
	defer d.mu.Unlock()
	disk := d.replica.Store
	if v.decided {
		d.since = time.Time{}
		// After a restart, the log may bring an audit from before the difference.
		if open := disk.Dispute(); open != nil && v.hash == r.own.Hash && r.own.Index >= open.Index {
			d.settle("an audit has confirmed it")
		}
		return
	}
	// Builds may hash alike states differently, and that must stop nobody.
	if len(v.opposed) == 0 || v.mixed {
		return
	}
	if d.since.IsZero() {
		d.since = time.Now()
	}
	if v.awaited && time.Since(d.since) < ballotPatience+2*r.took {
		return
	}
	if !disk.Disputed() {
		d.replica.Logger.Error("voters differ and the audit cannot tell which is right: this replica answers nothing from its state until that is settled", "index", r.own.Index)
	}
	if err := disk.NoteDispute(r.own.Index, v.opposed); err != nil {
		d.replica.Logger.Warn("cannot note that this replica's state is in dispute", "error", err)
	}
	d.withdraw()
}

// settleIfUnopposed ends a dispute whose other side has left the cluster.
func (d *disputes) settleIfUnopposed() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	open := d.replica.Store.Dispute()
	if open == nil {
		return nil
	}
	members, _, err := d.replica.Store.Members()
	if err == nil && !slices.ContainsFunc(members, func(m state.Member) bool { return slices.Contains(open.With, m.ID) }) {
		d.since, d.auditOwed = time.Time{}, true
		d.settle("those that differed are no longer members")
	}
	return err
}

func (d *disputes) settle(reason string) {
	d.replica.Logger.Info("this replica's state is no longer in dispute", "reason", reason)
	if err := d.replica.Store.SettleDispute(); err != nil {
		d.replica.Logger.Warn("cannot note that the dispute is settled", "error", err)
	}
}
