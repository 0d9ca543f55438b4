package upkeep

// Replicas that differ with no verdict are in dispute. Any of them may be the wrong one, so
// none answers from its state. That outlasts a restart, and ends with a verdict, or once an
// operator has chosen by replacing or removing the voters on the other side. A read replica
// may be a copy of either side, so only a verdict or another file ends its dispute. Each disk
// remembers the last dispute that it has come through, so one that was away for a later one finds out.

import (
	"sync"
	"time"
)

// disputes opens and settles this replica's.
type disputes struct {
	replica  Replica
	withdraw func()

	mu sync.Mutex
	// since is when a difference was first seen after the last verdict.
	since time.Time
	// confirmed is the index of the last verdict that this replica's state agreed with.
	confirmed uint64
}

// weigh acts on the hashes so far, of a round that has had no verdict before.
func (d *disputes) weigh(r *round, v auditResult) {
	d.mu.Lock()
	defer d.mu.Unlock()
	disk := d.replica.Store
	if v.decided {
		d.since = time.Time{}
		if v.hash == r.own.Hash {
			d.confirmed = r.own.Index
		}
		// After a restart, the log may bring an audit from before the difference.
		if open := disk.Dispute(); open != nil && d.confirmed >= open.Index {
			d.settle("an audit has confirmed it")
		}
		return
	}
	// Among mixed builds nobody is outvoted. The majority goes on, and the others are in dispute.
	if len(v.opposed) == 0 || v.mixed && v.favoured && v.hash == r.own.Hash {
		return
	}
	if d.since.IsZero() {
		d.since = time.Now()
	}
	if v.awaited && time.Since(d.since) < hashTimeout+2*r.took {
		return
	}
	d.open(r.own.Index, v.opposed)
}

// share opens a dispute on a read replica, which does not know whose copy it has.
func (d *disputes) share(index uint64) {
	disk := d.replica.Store
	if index <= disk.Identity().Cleared { // as at nearly every beat, which must not wait for a disk
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if index <= d.confirmed {
		d.clear(index)
	} else if index > disk.Identity().Cleared && !disk.Disputed() {
		d.open(index, nil)
	}
}

func (d *disputes) clear(index uint64) {
	if err := d.replica.Store.NoteCleared(index); err != nil {
		d.replica.Logger.Warn("cannot note that a dispute does not concern this replica's state", "error", err)
	}
}

func (d *disputes) open(index uint64, opposed []uint64) {
	disk := d.replica.Store
	if !disk.Disputed() {
		d.replica.Logger.Error("replicas differ and the audit cannot tell which is right: this replica answers nothing from its state until that is settled", "index", index)
	}
	if err := disk.NoteDispute(index, opposed); err != nil {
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
	members, index, err := d.replica.Store.Members()
	// After a crash, the file may be from before the other side joined.
	if err == nil && index >= open.Index && d.replica.Store.Unopposed(members) {
		d.since = time.Time{}
		d.settle("those that differed are no longer members")
	}
	return err
}

// drop ends a dispute over a state that this replica no longer has. The new one has come through those up to cleared.
func (d *disputes) drop(cleared uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.clear(cleared)
	if d.replica.Store.Disputed() {
		d.settle("it has taken another file")
	}
}

func (d *disputes) settle(reason string) {
	d.replica.Logger.Info("this replica's state is no longer in dispute", "reason", reason)
	if err := d.replica.Store.SettleDispute(); err != nil {
		d.replica.Logger.Warn("cannot note that the dispute is settled", "error", err)
	}
	if err := d.replica.Store.Dir.EndConcession(); err != nil {
		d.replica.Logger.Warn("cannot delete the file that concedes a dispute", "error", err)
	}
}
