package raftnode

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/wait"
)

// Nobody waits for the sync of entries that arrive committed. It comes after leisure, or
// once there are leisureBytes of them: less than the windows of raft and of a refill.
const (
	leisure      = 25 * time.Millisecond
	leisureBytes = 512 << 10
)

// writer syncs the log, and holds back each message until the log that it
// speaks for is durable. One sync covers all that arrived during the last.
// Its methods, but for run, are called inside drive.
type writer struct {
	node *Node
	wake wait.Signal
	// later raises wake, for a sync that can wait.
	later *time.Timer
	// synced is the log's last index as of the last sync.
	synced atomic.Uint64

	term, vote, commit uint64
	// unhurried is the size of what waits for later, and due is set if the sync cannot wait.
	unhurried int
	due       bool

	dirty   bool              // the log has something that must be synced
	syncing bool              // a sync is running
	held    []*raftpb.Message // waiting for the next sync
	covered []*raftpb.Message // waiting for the running one
}

func newWriter(n *Node) *writer {
	w := &writer{node: n, wake: wait.NewSignal()}
	w.later = time.AfterFunc(time.Hour, w.wake.Raise)
	w.later.Stop()
	w.synced.Store(n.Store.LastIndex())
	return w
}

// append adds to the log. A new commit index alone is not worth a sync: it can
// be learned again.
func (w *writer) append(entries []*raftpb.Entry, hard *raftpb.HardState) {
	voted := hard != nil && (hard.GetTerm() != w.term || hard.GetVote() != w.vote)
	if voted {
		w.term, w.vote = hard.GetTerm(), hard.GetVote()
	}
	if hard != nil {
		w.commit = hard.GetCommit()
	}
	if len(entries) > 0 || hard != nil {
		w.node.Store.Log.Append(entries, hard)
	}
	switch {
	case voted || len(entries) > 0 && entries[len(entries)-1].GetIndex() > w.commit:
		w.syncSoon()
	case len(entries) > 0:
		w.syncLater(dataBytes(entries))
	}
}

func (w *writer) syncSoon() { w.dirty, w.due = true, true }

func (w *writer) syncLater(size int) {
	if !w.dirty {
		w.dirty = true
		w.later.Reset(leisure)
	}
	if w.unhurried += size; w.unhurried > leisureBytes {
		w.due = true
	}
}

// hurry starts a sync that was left for later.
func (w *writer) hurry() { w.due = w.dirty }

// wakeIfDue comes last in drive, since the writer's first step is to take raft's lock.
func (w *writer) wakeIfDue() {
	if w.due {
		w.due = false
		w.wake.Raise()
	}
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
		dirty bool
		file  *fetchedFile
	)
	n.drive(func() {
		if dirty = w.dirty; dirty {
			w.dirty, w.syncing, w.covered, w.held = false, true, w.held, nil
			w.unhurried = 0
			w.later.Stop()
			file = n.transfers.takeAccepted()
		}
	})
	if !dirty {
		return nil
	}
	last := n.Store.LastIndex()
	var err error
	synced := n.Health.Syncing()
	if file == nil {
		err = n.Store.SyncLog(n.ctx)
	} else {
		last = file.Mark().Index
		if err = n.Store.NoteOrigin(file.origin, last); err == nil {
			err = n.Store.Swap(n.ctx, file.Staged)
		}
	}
	synced()
	if err != nil {
		return err
	}
	w.synced.Store(last)
	n.drive(func() {
		covered := w.covered
		w.syncing, w.covered = false, nil
		n.reporter.announce()
		w.release(covered)
		if file != nil {
			n.transfers.endSwap(file)
		}
	})
	return nil
}
