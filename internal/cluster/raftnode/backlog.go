package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// backlogPageBytes are read at a time. The applier has up to maxApplyingBytes of them in its queue.
const backlogPageBytes = 1 << 20

// A backlog is the committed entries that have left memory before the applier got to them. It reads them
// outside drive, while the applier works on earlier ones. Its methods, but for read, are called inside drive.
type backlog struct {
	node *Node
	// handed is the last index that raft has given to the applier, or that a file has brought.
	handed uint64
	// page has been read, and waits for room in the applier's queue.
	page    []*raftpb.Entry
	reading bool
}

// take returns the entries from lo to before hi, as far as they have been read.
func (b *backlog) take(lo, hi uint64) []*raftpb.Entry {
	page := b.page
	b.page = nil
	if len(page) == 0 || lo < page[0].GetIndex() || lo > page[len(page)-1].GetIndex() {
		return nil
	}
	page = page[lo-page[0].GetIndex():]
	return page[:min(uint64(len(page)), hi-lo)]
}

// tend follows each hand-over. It starts to read the next page, if that has left memory too.
func (b *backlog) tend() {
	n, next := b.node, b.handed+1
	switch {
	case b.reading:
	case !n.Store.Log.OnDiskOnly(next):
		b.page = nil
	case b.page == nil:
		b.reading = true
		n.tasks.Go(func() { b.read(next) })
	}
}

func (b *backlog) read(from uint64) {
	n := b.node
	// They are committed, so they cannot change. After a failure, raft's own read meets it again.
	page, _ := n.Store.Log.Committed(from, backlogPageBytes)
	n.drive(func() {
		if b.page, b.reading = page, false; len(page) > 0 {
			// Raft hands over nothing after a page until it hears from the applier, so it hears of nothing new.
			n.noteApplied([]*raftpb.Entry{{}})
		}
	})
}

// noteApplied tells raft that entries which it handed over have been applied.
func (n *Node) noteApplied(entries []*raftpb.Entry) {
	n.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: &n.id, Entries: entries})
}
