package raftnode

// While the replicas apply a long command, none could answer a read at the commit
// index. But a read need only cover what some replica may have shown. So the
// leader gives the index before the command as the read index, and in return no
// member publishes a long command until one of these is committed after it:
//
//  1. A release. The leader proposes it once two members have applied the command, so
//     that reads go on if either fails, or once one has waited as long again as it took.
//  2. A change of members. Raft holds no election until a change is applied, so
//     a member that has one to apply must not wait for a leader.
//     (Of a change ahead of the command, raft has heard already: see proposals.apply.)
//
// Both are in the log, so a later leader can tell that nobody has published the
// command, and goes on holding reads below it.
//
// Read replicas take no part. They get an entry only once it is published upstream.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// A member that has applied a long command looks for its release after pauses of a share of its age, between these.
	leastLiftPause, liftPause, liftPauseShare = 250 * time.Microsecond, 20 * time.Millisecond, 64
	// briefCommand is too short to wait for a second member: reads would not stop for long without one.
	briefCommand = 200 * time.Millisecond
	// liftTimeout bounds one attempt to reach the leader.
	liftTimeout = time.Second
	// releaseScanBytes is how much of the log is read at once, in the search for a release.
	releaseScanBytes = 1 << 20
)

// A Barrier keeps the read index below a long command until it may be published.
type Barrier struct {
	node *Node

	// These are guarded by node.mu.
	index  uint64 // of the last long command that this node began to apply
	began  time.Time
	lifted uint64 // entries up to here may have been published
	// heldTo is how far the committed entries are known not to release that command.
	heldTo    uint64
	searching bool
	// first is the last long command that only one member was known to have applied.
	first struct{ command, member uint64 }
	// proposed is the last release that this node proposed.
	proposed struct{ command, index, term uint64 }
}

// Raise takes a long command that the applier begins on. All before it are published.
func (b *Barrier) Raise(index uint64) {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	b.index, b.heldTo, b.began = index, index, time.Now()
}

// readIndex returns the read index of a leader that has committed in its term. That
// is zero for the moment that it takes to search the entries of earlier leaders.
func (b *Barrier) readIndex(term, commit uint64) uint64 {
	if b.proposed.term == term && b.proposed.index <= commit {
		b.liftTo(b.proposed.command)
	}
	switch {
	case b.index <= max(b.lifted, b.node.Store.Applier.Applied()): // as when a file has taken its place
		return commit
	case b.heldTo >= b.node.termStart:
		return b.index - 1
	case !b.searching:
		b.searching = true
		index, after := b.index, b.heldTo
		b.node.tasks.Go(func() { b.searchInherited(index, after, commit) })
	}
	return 0
}

func (b *Barrier) searchInherited(index, after, commit uint64) {
	searched, _ := b.search(index, after, commit)
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	if b.searching = false; searched < commit { // it is released, or a file has replaced that part of the log
		b.liftTo(index)
	} else if b.index == index {
		b.heldTo = commit
	}
}

// search looks for an entry that releases a long command, after one index and through a committed one.
// It returns how far there is none.
//
// In a swap, raft's commit index covers entries of the old log that were never committed. To
// find one of those is no error: the file is from a replica that had published the command.
func (b *Barrier) search(index, after, commit uint64) (searched uint64, found bool) {
	for after < commit {
		entries, _ := b.node.Store.Log.Entries(after+1, commit+1, releaseScanBytes) // raft reads them too, and reports a failure
		found = slices.ContainsFunc(entries, func(e *raftpb.Entry) bool {
			return isChange(e) || state.Command(e.GetData()).Releases(index)
		})
		if found || len(entries) == 0 {
			break
		}
		after += uint64(len(entries))
	}
	return after, found
}

func (b *Barrier) liftTo(index uint64) { b.lifted = max(b.lifted, index) }

// A liftRequest says that a member has applied a long command.
type liftRequest struct {
	Command uint64
	// Alone asks for the release even if no other member has.
	Alone bool
}

// Lift has a long command released, and returns once that is committed. Every read
// index that is asked for from then on covers the command.
func (b *Barrier) Lift(ctx context.Context, index uint64) error {
	n := b.node
	n.mu.Lock()
	began, took := b.began, time.Since(b.began)
	n.mu.Unlock()
	// told is what the leader of toldIn has taken.
	var told liftRequest
	var toldIn uint64
	for searched := index; ; {
		var found bool
		if searched, found = b.search(index, searched, max(n.Status().Committed, n.Store.Log.HardState().GetCommit())); found {
			n.mu.Lock()
			defer n.mu.Unlock()
			b.liftTo(index)
			return nil
		}
		request := liftRequest{Command: index, Alone: took < briefCommand || time.Since(began) > 2*took}
		if way, valid := n.Routes.Get(); way.Leader != raft.None && (way.Term != toldIn || request != told) {
			if way.Leading && b.take(n.id, request) || !way.Leading && b.askLeader(ctx, valid, way.Upstream, request) {
				told, toldIn = request, way.Term
			}
		}
		if !wait.Sleep(ctx, min(max(time.Since(began)/liftPauseShare, leastLiftPause), liftPause)) {
			return ctx.Err()
		}
	}
}

func (b *Barrier) askLeader(ctx, valid context.Context, leader peer.Address, request liftRequest) bool {
	network := b.node.Network
	ctx, cancel := context.WithTimeout(ctx, network.Stretch(leader, liftTimeout, 3))
	defer cancel()
	defer context.AfterFunc(valid, cancel)()
	body, _ := binary.Append(nil, binary.BigEndian, request) // its size is fixed
	_, err := network.Call(ctx, leader, peer.CallLiftBarrier, body)
	return err == nil
}

// take reports whether this node leads, and has noted the request or proposed the release.
func (b *Barrier) take(from uint64, request liftRequest) (taken bool) {
	n, command := b.node, request.Command
	n.drive(func() {
		status := n.raft.BasicStatus()
		if status.RaftState != raft.StateLeader {
			return
		}
		b.liftTo(command - 1) // that member has published those
		if taken = b.proposed.term == status.GetTerm() && b.proposed.command >= command; taken {
			return
		}
		if command > b.first.command {
			b.first.command, b.first.member = command, from
		}
		if taken = b.first.command == command && b.first.member == from && !request.Alone && len(n.voters) > 1; taken {
			return
		}
		index := n.Store.LastIndex() + 1
		if taken = n.changes.admitWrites(status) == nil && n.raft.Propose(state.Release(command)) == nil; taken {
			b.proposed.command, b.proposed.index, b.proposed.term = command, index, status.GetTerm()
		}
	})
	return taken
}

func (b *Barrier) serve(_ context.Context, from peer.Identity, body []byte) ([]byte, error) {
	var request liftRequest
	if _, err := binary.Decode(body, binary.BigEndian, &request); err != nil {
		return nil, err
	}
	if from.Cluster != b.node.Store.Identity().Cluster || request.Command == 0 || !b.take(from.Member, request) {
		return nil, ErrNotLeader
	}
	return nil, nil
}
