package raftnode

// Below cluster version 4 a long command is one entry, and the leader may be of the third
// release. Such a leader gives the index before the command as the read index, and in return
// no member publishes the command until that has stopped. This file keeps that bargain:
//
//  1. A member that has applied the command has the leader append a marker, which is an empty
//     entry that does not open a term. A leader that is elected with one holds no reads back.
//  2. Once the marker is committed, the member has the leader of its term lift the barrier.
//
// A change of members after the command does both. This build holds no reads back when
// it leads, and only answers the two calls. Read replicas take no part.

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/apply"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// liftPause is the time between two attempts to reach the leader.
	liftPause = 20 * time.Millisecond
	// liftTimeout bounds one attempt.
	liftTimeout = time.Second
	// searchBytes is how much of the log a search reads at once.
	searchBytes = 1 << 20
	// markedSince is the cluster version from which a long command needs a marker.
	markedSince = compat.Third
)

// A Barrier keeps a long command unpublished while a leader's read index may lack it.
type Barrier struct {
	node *Node
	// marker and markerTerm are those of the last marker that this node appended for a long command.
	// They are guarded by node.mu.
	marker, markerTerm uint64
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
	return way.Leader != raft.None && way.Term > term || b.askLeader(ctx, peer.CallLiftBarrier, b.leadsSince, index, term)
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

func (b *Barrier) leadsSince(_, term uint64) (leading bool) {
	b.node.drive(func() {
		status := b.node.raft.BasicStatus()
		leading = status.RaftState == raft.StateLeader && status.GetTerm() >= term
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
