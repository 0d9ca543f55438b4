package raftnode

import (
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// unflushed is the outboxes in which one drive has queued frames. They are written once raft's
// lock is free, since the system calls take as long as all else that a leader does under it.
type unflushed []*peer.Outbox

// add returns the outbox, which may be nil.
func (u *unflushed) add(outbox *peer.Outbox) *peer.Outbox {
	if outbox != nil && !slices.Contains(*u, outbox) {
		*u = append(*u, outbox)
	}
	return outbox
}

// send queues a frame that may be lost.
func (u *unflushed) send(outbox *peer.Outbox, frame []byte) {
	if u.add(outbox) != nil {
		outbox.Queue(nil, frame)
	}
}

// flushAfter unlocks the mutex that guards u, and then flushes.
func (u *unflushed) flushAfter(mu *sync.Mutex) {
	outboxes := append(make([]*peer.Outbox, 0, 8), *u...)
	clear(*u)
	*u = (*u)[:0]
	mu.Unlock()
	for _, outbox := range outboxes {
		outbox.Flush()
	}
}
