package raftnode

import (
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// writer syncs the log, and holds back each message until the log that it
// speaks for is durable. One sync covers all that arrived during the last.
// Its methods, but for run, are called inside drive.
type writer struct {
	node *Node
	wake wait.Signal
	// synced is the log's last index as of the last sync.
	synced atomic.Uint64
	// unsavedChange is the index of the last change of members, until a sync has saved that it is committed.
	unsavedChange atomic.Uint64

	gate
	marker *marker

	term, vote uint64
	voted      bool   // the term or the vote has changed since the last sync began
	written    bool   // an entry that is not fleeting has been appended since then
	lastChange uint64 // no change of members in the log is later
}

func newWriter(n *Node) *writer {
	w := &writer{node: n, wake: wait.NewSignal(), lastChange: n.Store.LastIndex(), marker: newMarker(n)}
	w.synced.Store(n.Store.LastIndex())
	return w
}

// append adds to the log. A new commit index alone is not worth a sync: it can
// be learned again. But see saveCommit.
func (w *writer) append(entries []*raftpb.Entry, hard *raftpb.HardState) {
	voted := hard != nil && (hard.GetTerm() != w.term || hard.GetVote() != w.vote)
	if voted {
		w.term, w.vote, w.voted = hard.GetTerm(), hard.GetVote(), true
	}
	if slices.ContainsFunc(entries, isChange) {
		w.lastChange = entries[len(entries)-1].GetIndex()
	}
	w.written = w.written || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return !state.Command(e.GetData()).Fleeting() })
	if len(entries) > 0 || hard != nil {
		w.node.Store.Append(entries, hard)
	}
	if len(entries) > 0 || voted {
		w.syncSoon()
	}
}

// saveCommit syncs the commit index for a change of members, since those who could tell it again may leave.
func (w *writer) saveCommit(change uint64) {
	w.unsavedChange.Store(change)
	w.syncSoon()
}

func (w *writer) syncSoon() {
	w.dirty = true
	w.wake.Raise()
}

// afterSync sends messages once everything appended so far is durable.
func (w *writer) afterSync(messages []*raftpb.Message) { w.marker.afterMark(w.pass(messages)) }

// busy reports whether anything has yet to be synced.
func (w *writer) busy() bool { return w.closed() || w.marker.closed() }

// mayMarkLater reports whether the next batch may be acknowledged before it is marked, which spares leases a sync.
// It must hold no write. A disk that then loses it in a power cut has gone back in time, so package proof must be sure to cover that.
// It does not cover a sole voter or one that may be about to be, a wait that any voter times,
// or a cluster below version 4.
func (w *writer) mayMarkLater() bool {
	n := w.node
	settled := !w.voted && w.unsavedChange.Load() == 0 && n.raft.BasicStatus().Applied >= w.lastChange
	untimed := n.UnprovenWait == 0 && n.peers.allWaitForGood(n.voters, n.id)
	return !w.written && settled && untimed && len(n.voters) > 1 && n.Store.Version() >= compat.Fourth
}

// isNeedless reports whether this log is behind what others have applied, and the others can commit without it.
func (w *writer) isNeedless() bool {
	n := w.node
	if n.Store.LastIndex() >= n.Health.Newest() {
		return false
	}
	heard := n.peers.recent(health.ReportLifetime)
	return hasMajority(n.voters, func(id uint64) bool { return heard[id].Fit })
}

func (w *writer) run() {
	w.node.tasks.Go(w.marker.run)
	for {
		select {
		case <-w.node.ctx.Done():
			return
		case <-w.wake:
		}
		if err := w.sync(); err != nil {
			w.node.stop(fmt.Errorf("write the log: %w", err))
			return
		}
	}
}

// sync does one sync, or the swap that stands in for it.
func (w *writer) sync() error {
	n := w.node
	var (
		dirty, proven, markHere, markLater bool
		file                               *fetchedFile
		change                             uint64
	)
	n.drive(func() {
		if dirty = w.begin(); dirty {
			file, change, proven = n.transfer.takeAccepted(), w.unsavedChange.Load(), n.prover.proven.Load()
			markHere, markLater = w.voted || change != 0 || file != nil, w.mayMarkLater()
			w.voted, w.written = false, false
			n.Store.Log.GiveWay(w.isNeedless())
		}
	})
	if !dirty {
		return nil
	}
	last := n.Store.LastIndex()
	var err error
	synced := n.Health.Syncing()
	switch {
	case file != nil:
		last = file.Mark().Index
		if err = n.Store.NoteOrigin(file.origin, last); err == nil {
			err = n.Store.Swap(n.ctx, file.Staged)
		}
	case markHere: // which is rare, and more than messages rests on it
		err = n.Store.SyncLog(n.ctx)
	default:
		err = n.Store.SyncLogUnmarked(n.ctx)
	}
	if err == nil && proven {
		n.prover.count() // which may be on another disk
	}
	synced()
	if err != nil {
		return err
	}
	w.synced.Store(last)
	w.unsavedChange.CompareAndSwap(change, 0)
	n.drive(func() {
		if !markHere {
			w.marker.markSoon(!markLater)
		}
		covered := w.end()
		n.reporter.announce()
		w.marker.afterMark(covered)
		if file != nil {
			n.transfer.endSwap(file)
		}
	})
	return nil
}
