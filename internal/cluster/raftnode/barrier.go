package raftnode

// While the replicas apply a long command, none could answer a read at the commit
// index. But a read need only cover what some replica may have shown. So the
// leader gives the index before the command as the read index, and in return no
// member publishes a long command until the leader has stopped doing that.
//
// Only the leader of the command's own term holds reads back, since a later one
// cannot know what has been published. It stops for good at the first of these:
//
//  1. A member has applied the command, and says so. That may be the leader.
//  2. It proposes a change of members. Raft holds no election until a change is
//     applied, so a member that has one to apply must not wait for a leader.
//     (Of a change ahead of the command, raft has heard already: see Node.apply.)
//
// Read replicas take no part. They get an entry only once it is published upstream.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// liftPause is the time between two attempts to reach the leader.
	liftPause = 20 * time.Millisecond
	// liftTimeout bounds one attempt.
	liftTimeout = time.Second
	// changeScanBytes is how much of the log is read at once, in the search for a change of members.
	changeScanBytes = 1 << 20
)

// A Barrier keeps the read index below a long command until it may be published.
type Barrier struct {
	node *Node

	// These are guarded by node.mu.
	index, term uint64 // of the last long command that this node began to apply
	lifted      uint64 // entries up to here may be published
}

// Raise takes a long command that the applier begins on. All before it are published.
func (b *Barrier) Raise(index, term uint64) {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	b.index, b.term = index, term
}

// readIndex returns the read index of a leader that has committed in its term.
func (b *Barrier) readIndex(term, commit uint64) uint64 {
	if b.term == term && b.index > b.lifted {
		return b.index - 1
	}
	return commit
}

func (b *Barrier) liftTo(index uint64) { b.lifted = max(b.lifted, index) }

// Lift returns once every read index that is asked for from then on covers a long command.
func (b *Barrier) Lift(ctx context.Context, index, term uint64) error {
	for scanned := index; ; {
		if b.askLeader(ctx, index, term) || b.findChange(&scanned) {
			return nil
		}
		if !wait.Sleep(ctx, liftPause) {
			return ctx.Err()
		}
	}
}

func (b *Barrier) askLeader(ctx context.Context, index, term uint64) bool {
	n := b.node
	way, _ := n.Routes.Get()
	switch {
	case way.Leader == raft.None:
		return false
	case way.Term > term:
		return true
	case way.Leading:
		return b.liftIfLeading(index, term)
	}
	ctx, cancel := context.WithTimeout(ctx, n.Network.Stretch(way.Upstream, liftTimeout, 3))
	defer cancel()
	_, err := n.Network.Call(ctx, way.Upstream, peer.CallLiftBarrier, appendNumbers(nil, index, term))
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

// findChange looks for a change of members among the committed entries after scanned, and moves that on.
func (b *Barrier) findChange(scanned *uint64) bool {
	log := b.node.Store.Log
	for commit := max(b.node.Status().Committed, log.HardState().GetCommit()); *scanned < commit; {
		entries, _ := log.Entries(*scanned+1, commit+1, changeScanBytes) // raft reads them too, and reports a failure
		if len(entries) == 0 {
			break
		}
		if *scanned += uint64(len(entries)); slices.ContainsFunc(entries, isChange) {
			return true
		}
	}
	return false
}

func (b *Barrier) serve(_ context.Context, from peer.Identity, body []byte) ([]byte, error) {
	var command struct{ Index, Term uint64 }
	if _, err := binary.Decode(body, binary.BigEndian, &command); err != nil {
		return nil, err
	}
	if from.Cluster != b.node.Store.Identity().Cluster || !b.liftIfLeading(command.Index, command.Term) {
		return nil, ErrNotLeader
	}
	return nil, nil
}
