package raftnode

// Below cluster version 4, a member of the third release may have put a long command into the log.
// While the replicas apply it, none could answer a read at the commit
// index. But a read need only cover what some replica may have shown. So the
// leader gives the index before the command as the read index, and in return no
// member publishes a long command until the leader has stopped doing that.
//
// A leader stops holding reads back, for good, at the first of these:
//
//  1. A member has applied the command, and says so. That may be the leader.
//  2. It proposes a change of members. Raft holds no election until a change is
//     applied, so a member that has one to apply must not wait for a leader.
//     (Of a change ahead of the command, raft has heard already: see Node.apply.)
//
// A later leader must know whether the command may have been published. So from
// cluster version 3 a member first has the leader append a marker, which is an empty
// entry that does not open a term, and waits until that is committed. A leader that
// is elected with neither a marker nor a change after the command holds reads back
// too. Below that version only the leader of the command's own term does.
//
// Read replicas take no part. They get an entry only once it is published upstream.

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// searchBytes is how much of the log a search reads at once.
	searchBytes = 1 << 20
	// markedSince is the cluster version from which a long command needs a marker.
	markedSince = compat.Third
)

// A Barrier keeps the read index below a long command until it may be published.
type Barrier struct {
	node *Node

	// These are guarded by node.mu.
	long   apply.Long // the last that this node began to apply
	lifted uint64     // entries up to here may be published
	// unmarked is set if it needs a marker, and the inherited entries have none for it.
	unmarked bool
	// inherited is where the log ended at the start, and released is the last marker or change appended since.
	inherited, released uint64
	// marker and markerTerm are those of the last marker that this node appended for a long command.
	marker, markerTerm uint64
}

// Raise takes a long command that the applier begins on. All before it are published.
func (b *Barrier) Raise(long apply.Long) {
	b.node.mu.Lock()
	inherited := b.inherited
	b.node.mu.Unlock()
	unmarked := long.Version >= markedSince && b.unreleasedUpTo(long, inherited)
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	b.long, b.unmarked = long, unmarked
}

// unreleasedUpTo reports whether the log is sure to have no marker or change between a long command and an index.
func (b *Barrier) unreleasedUpTo(long apply.Long, last uint64) bool {
	after := search{index: long.Index, term: long.Term, read: func(from, maxSize uint64) ([]*raftpb.Entry, error) {
		return b.node.Store.Log.Entries(from, max(from, last+1), maxSize)
	}}
	return !after.next() && after.index >= last
}

// readIndex returns the read index of a leader that has committed in its term.
func (b *Barrier) readIndex(term, commit uint64) uint64 {
	// A swapped-in file may have brought the command, and its marker with it.
	if l := b.long; l.Index > max(b.lifted, b.node.Store.Applier.Applied()) && (l.Term == term || b.unmarked) {
		return l.Index - 1
	}
	return commit
}

func (b *Barrier) liftTo(index uint64) { b.lifted = max(b.lifted, index) }

// appended takes the entries that have just entered the log.
func (b *Barrier) appended(entries []*raftpb.Entry) {
	for _, e := range entries {
		if !state.Command(e.GetData()).Blank() && !isChange(e) {
			continue
		}
		if before, err := b.node.Store.Log.Term(e.GetIndex() - 1); err != nil || releases(e, before) {
			b.released = max(b.released, e.GetIndex())
		}
	}
}

// releases reports whether an entry, which follows one of that term, is a marker or a change of members.
func releases(e *raftpb.Entry, termBefore uint64) bool {
	return isChange(e) || len(e.GetData()) == 0 && e.GetTerm() == termBefore
}

// Lift returns once every read index that is asked for from then on covers a long command.
func (b *Barrier) Lift(ctx context.Context, long apply.Long) error {
	after := search{read: b.node.Store.Log.Committed, index: long.Index, term: long.Term}
	if long.Version >= markedSince {
		if err := b.awaitRelease(ctx, long, &after); err != nil {
			return err
		}
	}
	// No leader after this term holds reads back.
	for last := after.term; !after.changed && !b.liftedAfter(ctx, long.Index, last); {
		for after.next() && !after.changed {
		}
		if !after.changed && !wait.Sleep(ctx, liftPause) {
			return ctx.Err()
		}
	}
	return nil
}

// awaitRelease takes a search to the first marker or change, and has the leader append a marker if there is none.
func (b *Barrier) awaitRelease(ctx context.Context, long apply.Long, after *search) error {
	for asked := (time.Time{}); !after.next(); {
		if time.Since(asked) >= liftPause {
			b.askLeader(ctx, peer.CallMarkBarrier, b.markIfLeading, long.Index, long.Term)
			asked = time.Now()
		}
		if !wait.Sleep(ctx, markerPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// liftedAfter reports whether the leader of a term has lifted its barrier, or has been replaced.
func (b *Barrier) liftedAfter(ctx context.Context, index, term uint64) bool {
	way, _ := b.node.Routes.Get()
	return way.Leader != raft.None && way.Term > term || b.askLeader(ctx, peer.CallLiftBarrier, b.liftIfLeading, index, term)
}

// A barrierStep is what a member asks of the leader of a term, or of a later one, for the long command at an index.
type barrierStep func(index, term uint64) (done bool)

func (b *Barrier) askLeader(ctx context.Context, method peer.Method, here barrierStep, index, term uint64) (done bool) {
	n := b.node
	way, _ := n.Routes.Get()
	switch {
	case way.Leader == raft.None:
		return false
	case way.Leading:
		return here(index, term)
	}
	ctx, cancel := context.WithTimeout(ctx, n.Network.Stretch(way.Upstream, liftTimeout, 3))
	defer cancel()
	_, err := n.Network.Call(ctx, way.Upstream, method, appendNumbers(nil, index, term))
	return err == nil
}

func (b *Barrier) liftIfLeading(index, term uint64) (leading bool) {
	b.node.drive(func() {
		status := b.node.raft.BasicStatus()
		if leading = status.RaftState == raft.StateLeader && status.GetTerm() >= term; leading {
			b.liftTo(index)
		}
	})
	return leading
}

func (b *Barrier) markIfLeading(index, term uint64) (marked bool) {
	n := b.node
	n.drive(func() {
		status, next := n.raft.BasicStatus(), n.Store.LastIndex()+1
		if marked = b.markerTerm == status.GetTerm() && b.marker > index; marked {
			return
		}
		if marked = status.GetTerm() >= term && n.changes.admitWrites(status) == nil && n.changes.appendMarker() == nil; marked {
			b.marker, b.markerTerm = next, status.GetTerm()
		}
	})
	return marked
}

func (b *Barrier) serve(step barrierStep) func(context.Context, peer.Identity, []byte) ([]byte, error) {
	return func(_ context.Context, from peer.Identity, body []byte) ([]byte, error) {
		var command struct{ Index, Term uint64 }
		if _, err := binary.Decode(body, binary.BigEndian, &command); err != nil {
			return nil, err
		}
		if from.Cluster != b.node.Store.Identity().Cluster || !step(command.Index, command.Term) {
			return nil, ErrNotLeader
		}
		return nil, nil
	}
}

// A search goes through the entries after a long command.
type search struct {
	read        func(from, maxSize uint64) ([]*raftpb.Entry, error)
	index, term uint64 // of the last entry that it has seen
	changed     bool   // that one is a change of members
}

// next moves on to the next marker or change, and reports whether there is one yet.
func (s *search) next() bool {
	for {
		entries, _ := s.read(s.index+1, searchBytes) // raft reads them too, and reports a failure
		if len(entries) == 0 {
			return false
		}
		for _, e := range entries {
			found := releases(e, s.term)
			if s.index, s.term, s.changed = e.GetIndex(), e.GetTerm(), isChange(e); found {
				return true
			}
		}
	}
}
