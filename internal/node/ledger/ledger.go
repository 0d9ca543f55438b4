// Package ledger finds out from the log whether a forwarded write was applied, for a replica that got no reply.
// Without that, the replica could neither answer its client nor safely send the write again.
//
// A forwarded command has a request ID, its stamp, and may be proposed only in the stretch of the log that the stamp
// names, its [state.Scope]. A scope is over once an entry of a later term is applied, since terms never fall along the
// log, or a marker that closes it. A command that has not been applied by then never will be. That proof needs every
// entry since the scope began, so a replica that has taken a snapshot in their place, or gets no entries, asks a peer.
//
// Invariants:
//  1. Nothing here is replicated state, and no timer decides a fate.
//  2. A replica that may have missed or forgotten an entry of a scope never calls its findings complete.
package ledger

import (
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Question asks what became of a batch.
type Question struct {
	Batch uint64
	state.Scope
}

// A Ledger is what one replica knows of stamped commands. Its zero value needs [Ledger.SkipTo].
type Ledger struct {
	// Pin returns the published view.
	Pin func() *backend.View

	mu sync.Mutex
	// index and term are those of the last published entry, and closed is the latest scope that a marker has ended.
	index, term uint64
	closed      state.Scope
	attempts    map[uint64]*Attempt // by batch
	notes       notes
	replies     replies
}

// over reports whether no entry of the scope is still to be published.
func (l *Ledger) over(s state.Scope) bool {
	return l.term > s.Term || l.closed.Term == s.Term && s.After <= l.closed.After && s.Term != 0
}

// SkipTo is told of a file whose entries were not applied here: one that was opened, founded or swapped in.
func (l *Ledger) SkipTo(mark backend.Mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.attempts {
		a.complete = a.isComplete()
		a.blind = a.blind || mark.Index > a.After || mark.Index < l.index // the second follows a rollback
	}
	l.index, l.term, l.closed, l.notes = mark.Index, mark.Term, state.Scope{}, notes{after: mark.Index}
	l.replies = replies{}
}

// Findings are what one replica knows of a batch.
type Findings struct {
	// From is set by the replica that asked.
	From    peer.Address
	Applied []Finding
	// Complete says that no other command of the batch has been applied, or ever will be.
	Complete bool
}

// A Finding is one command that was applied.
type Finding struct {
	Place uint32
	Index uint64
	// Result is encoded. If Held is set, [Ledger.Recall] has it instead. A job that is still running has neither.
	Result []byte
	Held   bool
}

// shortResultBytes is the most that a Finding's result has.
const shortResultBytes = 1 << 10

// Answer returns what this replica has seen of another's batch.
func (l *Ledger) Answer(q Question) Findings {
	l.mu.Lock()
	found, chunks := Findings{Complete: l.over(q.Scope) && l.notes.after <= q.After}, l.notes.since(q.After)
	l.mu.Unlock()
	for _, chunk := range chunks { // a note never changes, so the applier need not wait for this
		for i := range chunk {
			if n := &chunk[i]; n.batch == q.Batch {
				found.Applied = append(found.Applied, l.findingOf(n))
			}
		}
	}
	return found
}

func (l *Ledger) findingOf(n *note) Finding {
	f := Finding{Place: n.place, Index: n.index}
	if n.plain != 0 {
		result := n.result()
		f.Result = result.AppendPlain(nil)
	} else if r := l.findReply(n.batch, n.index); r.recipe != nil || len(r.encoded) > shortResultBytes {
		f.Held = true
	} else {
		f.Result = r.encoded
	}
	return f
}
