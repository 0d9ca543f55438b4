// Package witness lets members notice that a peer's disk was rolled back.
//
// A rolled-back disk has forgotten votes and entries, and nothing on it shows that. So every log has a counter that
// only grows, and each member saves the highest that it has heard from every other. A peer that returns with a lower
// one has gone back in time. A counter is synced before it is told, or an ordinary power cut would look like a
// rollback.
package witness

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/trouble"
)

// A Witness is one member's memory of its peers' counters.
type Witness struct {
	log               *raftlog.Log
	boot, bootCounter uint64

	mu      sync.Mutex
	heard   map[uint64]heard
	unsaved bool
	// learned is what [Runs] has been told. It is not in the log.
	learned map[uint64]heard
	// passed holds the peers that have found nothing wrong with this disk.
	passed map[uint64]bool
}

// heard is the highest counter heard from a peer, and from which of its runs.
type heard struct{ Boot, Counter uint64 }

// exposes reports whether a run began with less than another had synced.
func (h heard) exposes(boot, counter uint64) bool { return h.Boot != boot && h.Counter > counter }

// CounterReport opens a link.
type CounterReport struct {
	// Boot is drawn at each start, and Counter is what the log's counter was then.
	Boot, Counter uint64
	// Latest is the counter now. It exposes a machine that was reverted with its memory, and so with its Boot.
	Latest uint64 `json:",omitempty"`
	// Heard is the highest counter that the sender has heard from the receiver.
	Heard uint64 `json:",omitempty"`
	// HeardBoot is the run that told it.
	HeardBoot uint64 `json:",omitempty"`
}

// New loads what the log's note remembers.
// Boot numbers this run, and is drawn if it is zero.
func New(log *raftlog.Log, boot uint64) (*Witness, error) {
	if boot == 0 {
		boot = drawBoot()
	}
	w := &Witness{log: log, boot: boot, bootCounter: log.Counter(), heard: map[uint64]heard{}, learned: map[uint64]heard{}, passed: map[uint64]bool{}}
	if err := json.Unmarshal(log.Note(), &w.heard); err != nil {
		return nil, fmt.Errorf("read the log's note: %w", err)
	}
	// The third release notes the disk's own runs there too. Should it come back, it must not find a list that lacks this one.
	peers := len(w.heard)
	if maps.DeleteFunc(w.heard, func(key uint64, h heard) bool { return key == h.Boot }); len(w.heard) < peers {
		w.setNote()
	}
	return w, nil
}

// Boot numbers this run.
func (w *Witness) Boot() uint64 { return w.boot }

// Report returns what to tell a peer on opening a link to it.
func (w *Witness) Report(to uint64) CounterReport {
	w.mu.Lock()
	defer w.mu.Unlock()
	return CounterReport{Boot: w.boot, Counter: w.bootCounter, Latest: w.log.Counter(), Heard: w.heard[to].Counter, HeardBoot: w.heard[to].Boot}
}

// Record notes a counter that a peer has told in one of its runs.
func (w *Witness) Record(from, boot, counter uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if counter > w.heard[from].Counter {
		w.heard[from], w.unsaved = heard{Boot: boot, Counter: counter}, true
	}
}

// RolledBack reports whether a peer started with less than an earlier run of it had synced.
func (w *Witness) RolledBack(from uint64, t CounterReport) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.heard[from].exposes(t.Boot, t.Counter) || w.learned[from].exposes(t.Boot, t.Counter)
}

// Fell reports whether a peer has told of more than it says that it has now. That
// is no proof, as its report may have been overtaken. See Stale.
func (w *Witness) Fell(from uint64, t CounterReport) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return t.Latest != 0 && w.heard[from].Counter > t.Latest
}

// Stale reports whether the log has grown since this replica gave t.
func (w *Witness) Stale(t CounterReport) bool { return w.log.Counter() != t.Latest }

// Check returns a doubt of this disk if a peer has heard of more than it has, or than it started with.
func (w *Witness) Check(from uint64, t CounterReport) error {
	h := heard{Boot: t.HeardBoot, Counter: t.Heard}
	if h.Counter > w.log.Counter() || h.Boot != 0 && h.exposes(w.boot, w.bootCounter) {
		return RolledBack(from)
	}
	return nil
}

// RolledBack returns the doubt of a disk whose later state a peer has seen.
func RolledBack(witness uint64) error {
	return &store.Doubt{Reason: fmt.Sprintf("peer %x has seen a later state of this disk: it was rolled back", witness)}
}

// PassedBy notes that a peer has welcomed this replica's report.
func (w *Witness) PassedBy(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.passed[id] = true
}

// Passes counts those of the voters that have passed this disk.
func (w *Witness) Passes(voters []state.Member) (count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range voters {
		if w.passed[m.ID] {
			count++
		}
	}
	return count
}

// Passers returns the peers that have passed this disk.
func (w *Witness) Passers() []uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Keys(w.passed))
}

// Forget drops a former member.
func (w *Witness) Forget(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.heard, id)
	delete(w.learned, id)
}

// Save hands new evidence to the log, and reports whether there was any. With
// more than limit peers, it first forgets those that are not members.
func (w *Witness) Save(limit int, isMember func(id uint64) bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.unsaved {
		return false
	}
	for _, peers := range []map[uint64]heard{w.heard, w.learned} {
		if len(peers) > limit {
			maps.DeleteFunc(peers, func(id uint64, _ heard) bool { return !isMember(id) })
		}
	}
	w.setNote()
	w.unsaved = false
	return true
}

func (w *Witness) setNote() {
	note, _ := json.Marshal(w.heard) // numbers cannot fail
	w.log.SetNote(note)
}

// drawBoot numbers one run of the process.
func drawBoot() uint64 {
	if trouble.Has(trouble.SameBoot) {
		return 1
	}
	return datadir.NewID()
}
