package ledger

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// An Attempt is a batch that this replica forwards once. It gathers what the applier and peers find of it.
type Attempt struct {
	Question
	ledger *Ledger

	// The rest is guarded by ledger.mu.
	holders, turns int
	// found has a note for each place, with no index until that is met.
	found   []note
	missing int
	// results has those that are not plain, until they are taken.
	results map[uint32]state.Result
	// keepers are peers from which the others can be fetched, until they are taken.
	keepers map[uint32]peer.Address
	// blind is set if this replica's applier may miss some of the batch.
	blind, complete bool
}

// Open begins an attempt, before its batch is sent. Of its places, so many get a stamp. It needs [Attempt.Release].
func (l *Ledger) Open(scope state.Scope, places, stamped int) *Attempt {
	var batch [8]byte
	_, _ = rand.Read(batch[:]) // it never fails; a count would repeat on two copies of one machine
	a := &Attempt{Question: Question{binary.BigEndian.Uint64(batch[:]), scope}, ledger: l, holders: 1, found: make([]note, places), missing: stamped}
	l.mu.Lock()
	defer l.mu.Unlock()
	a.blind = l.term > scope.Term // only a leader that was rolled back could commit the batch
	if l.attempts == nil {
		l.attempts = map[uint64]*Attempt{}
	}
	l.attempts[a.Batch] = a
	return a
}

// Retain keeps the attempt open until one more Release.
func (a *Attempt) Retain() {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	a.holders++
}

// Release undoes Open or Retain. The last drops the results that were not taken.
func (a *Attempt) Release() {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if a.holders--; a.holders > 0 {
		return
	}
	delete(a.ledger.attempts, a.Batch)
	for _, result := range a.results {
		result.Discard()
	}
	a.results = nil
}

func (a *Attempt) isComplete() bool { return a.complete || !a.blind && a.ledger.over(a.Scope) }

// Decided reports whether each command has been applied, or never will be.
func (a *Attempt) Decided() bool {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	return a.missing == 0 || a.isComplete()
}

// Index returns where a command was applied, or zero if it has not been met.
func (a *Attempt) Index(place int) uint64 {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	return a.found[place].index
}

// HasResult reports whether Take would succeed or, with orKeeper, TakeKeeper.
func (a *Attempt) HasResult(place int, orKeeper bool) bool {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	_, ok := a.results[uint32(place)]
	_, kept := a.keepers[uint32(place)]
	return ok || kept && orKeeper || a.found[place].plain != 0
}

// Take returns a command's result, if that is known. The caller must finish or discard it.
func (a *Attempt) Take(place int) (_ state.Result, ok bool) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if n := &a.found[place]; n.plain != 0 {
		return n.result(), true
	}
	result, ok := a.results[uint32(place)]
	delete(a.results, uint32(place))
	return result, ok
}

// TakeKeeper returns a peer that has said, since the last call, that it holds a command's result.
func (a *Attempt) TakeKeeper(place int) (_ peer.Address, ok bool) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	keeper, ok := a.keepers[uint32(place)]
	delete(a.keepers, uint32(place))
	return keeper, ok
}

// NextTurn counts the questions to peers, so that each is asked in turn.
func (a *Attempt) NextTurn() int {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	a.turns++
	return a.turns - 1
}

// Learn takes a peer's findings.
func (a *Attempt) Learn(found Findings) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	for _, f := range found.Applied {
		a.meet(note{index: f.Index, place: f.Place})
		if result := new(state.Result); result.UnmarshalBinary(f.Result) == nil {
			a.setResult(f.Place, *result)
		} else if f.Held {
			if a.keepers == nil {
				a.keepers = map[uint32]peer.Address{}
			}
			a.keepers[f.Place] = found.From
		}
	}
	a.complete = a.complete || found.Complete
}

func (a *Attempt) meet(n note) {
	if int(n.place) < len(a.found) && a.found[n.place].plain == 0 {
		if a.found[n.place].index == 0 {
			a.missing--
		}
		a.found[n.place] = n
	}
}

func (a *Attempt) setResult(place uint32, result state.Result) {
	if a.results == nil {
		a.results = map[uint32]state.Result{}
	}
	a.results[place].Discard()
	a.results[place] = result
}
