package raftnode

import (
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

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

	term, vote uint64
	dirty      bool              // the log has something that must be synced
	syncing    bool              // a sync is running
	held       []*raftpb.Message // waiting for the next sync
	covered    []*raftpb.Message // waiting for the running one
}

func newWriter(n *Node) *writer {
	w := &writer{node: n, wake: wait.NewSignal()}
	w.synced.Store(n.Store.LastIndex())
	return w
}

// append adds to the log. A new commit index alone is not worth a sync: it can
// be learned again. But see saveCommit.
func (w *writer) append(entries []*raftpb.Entry, hard *raftpb.HardState) {
	voted := hard != nil && (hard.GetTerm() != w.term || hard.GetVote() != w.vote)
	if voted {
		w.term, w.vote = hard.GetTerm(), hard.GetVote()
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

func (w *writer) run() {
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
		dirty, proven bool
		file          *fetchedFile
		change        uint64
	)
	n.drive(func() {
		if dirty = w.dirty; dirty {
			w.dirty, w.syncing, w.covered, w.held = false, true, w.held, nil
			file, change, proven = n.transfer.takeAccepted(), w.unsavedChange.Load(), n.prover.proven.Load()
		}
	})
	if !dirty {
		return nil
	}
	last := n.Store.LastIndex()
	var err error
	synced := n.Health.Syncing()
	if file != nil {
		last = file.Mark().Index
		if err = n.Store.NoteOrigin(file.origin, last); err == nil {
			err = n.Store.Swap(n.ctx, file.Staged)
		}
	} else {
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
