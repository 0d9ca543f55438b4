package raftnode

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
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

	// markDue fires once batches have been unmarked for markDelay. It and unmarked belong to run.
	markDue  *time.Timer
	unmarked bool

	term, vote uint64
	voted      bool              // the term or the vote has changed since the last sync began
	lastChange uint64            // no change of members in the log is later
	dirty      bool              // the log has something that must be synced
	syncing    bool              // a sync is running
	held       []*raftpb.Message // waiting for the next sync
	covered    []*raftpb.Message // waiting for the running one
}

func newWriter(n *Node) *writer {
	w := &writer{node: n, wake: wait.NewSignal(), lastChange: n.Store.LastIndex(), markDue: time.NewTimer(markDelay)}
	w.markDue.Stop()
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
func (w *writer) afterSync(messages []*raftpb.Message) {
	switch {
	case w.dirty:
		w.held = hold(w.held, messages)
	case w.syncing:
		w.covered = hold(w.covered, messages)
	default:
		w.release(messages)
	}
}

func (w *writer) release(messages []*raftpb.Message) {
	for _, m := range messages {
		w.node.send(m)
	}
}

// hold adds messages to those that wait, keeping one of each kind for each peer
// and term: the furthest acknowledgement, or else the latest. So a disk that
// has stalled costs no memory, however often the leader asks.
func hold(waiting, messages []*raftpb.Message) []*raftpb.Message {
	for _, m := range messages {
		i := slices.IndexFunc(waiting, func(w *raftpb.Message) bool {
			return w.GetType() == m.GetType() && w.GetTo() == m.GetTo() && w.GetTerm() == m.GetTerm() && w.GetReject() == m.GetReject()
		})
		if i < 0 {
			waiting = append(waiting, m)
		} else if m.GetReject() || m.GetIndex() >= waiting[i].GetIndex() {
			waiting[i] = m
		}
	}
	return waiting
}

// busy reports whether anything has yet to be synced.
func (w *writer) busy() bool { return w.dirty || w.syncing }

// mayMarkLater reports whether the next batch may be acknowledged after one sync. A disk that then loses it
// in a power cut is one that has gone back in time, so package proof must be sure to cover that. It does not
// cover a sole voter or one that may be about to be, a wait that any voter times, or a cluster with the third release.
func (w *writer) mayMarkLater() bool {
	n := w.node
	settled := !w.voted && w.unsavedChange.Load() == 0 && n.raft.BasicStatus().Applied >= w.lastChange
	untimed := n.UnprovenWait == 0 && n.peers.allWaitForGood(n.voters, n.id)
	return settled && untimed && len(n.voters) > 1 && n.Store.Version() >= compat.Fourth
}

func (w *writer) run() {
	defer w.markDue.Stop()
	for {
		var err error
		select {
		case <-w.node.ctx.Done():
			return
		case <-w.wake:
			err = w.sync()
		case <-w.markDue.C:
			err = w.mark()
		}
		if err != nil {
			w.node.stop(fmt.Errorf("write the log: %w", err))
			return
		}
	}
}

func (w *writer) mark() error {
	defer w.node.Health.Syncing()()
	w.unmarked = false
	return w.node.Store.Log.Mark()
}

func (w *writer) syncUnmarked() error {
	if !w.unmarked {
		w.unmarked = true
		w.markDue.Reset(markDelay)
	}
	return w.node.Store.SyncLogUnmarked(w.node.ctx)
}

// sync does one sync, or the swap that stands in for it.
func (w *writer) sync() error {
	n := w.node
	var (
		dirty, proven, markLater bool
		file                     *fetchedFile
		change                   uint64
	)
	n.drive(func() {
		if dirty = w.dirty; dirty {
			w.dirty, w.syncing, w.covered, w.held = false, true, w.held, nil
			file, change, proven = n.transfer.takeAccepted(), w.unsavedChange.Load(), n.prover.proven.Load()
			markLater, w.voted = w.mayMarkLater(), false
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
	case markLater:
		err = w.syncUnmarked()
	default:
		err = n.Store.SyncLog(n.ctx)
	}
	synced()
	if err != nil {
		return err
	}
	if proven {
		n.prover.count()
	}
	w.synced.Store(last)
	w.unsavedChange.CompareAndSwap(change, 0)
	n.drive(func() {
		covered := w.covered
		w.syncing, w.covered = false, nil
		n.reporter.announce()
		w.release(covered)
		if file != nil {
			n.transfer.endSwap(file)
		}
	})
	return nil
}
