package sift

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// queueBytes is the most that waits for one subscriber. Queues share their events.
	queueBytes = 8 << 20
	// While a file is being sent, twice as much as has been may wait on top of that, up to mostSlack.
	mostSlack = 128 << 20
	// viewBytes is what a queued view counts for.
	viewBytes = 1 << 20
)

var errSwapped = errors.New("the upstream has swapped its file")

// A Subscription is one feed to a partial replica.
type Subscription struct {
	sifter   *Sifter
	replica  uint64
	prefixes state.Prefixes
	wake     wait.Signal
	// slack is how much longer than usual the queue may be.
	slack atomic.Int64

	// The rest is guarded by Sifter.mu.
	queue []parcel
	bytes int
	// queued is the index of the last milestone that was.
	queued uint64
	// matched gathers the events of one batch.
	matched []state.Event
	// wanted has the first and the last index at which a milestone is due, if any is.
	wanted []uint64
	// lapsed is set while the queue does not lead on from what was sent.
	lapsed bool
	ended  error
}

// A parcel waits to be sent as one delta, or as several if it is a leap. A leap or an audit is read from its view.
type parcel struct {
	state.DeltaHead
	events []state.Event
	common []state.CommonEntry
	view   *backend.View
}

func release(parcels []parcel) {
	for _, p := range parcels {
		if p.view != nil {
			p.view.Release()
		}
	}
}

// subscribe returns a Subscription that begins with a leap, and needs close.
func (s *Sifter) subscribe(replica uint64, prefixes state.Prefixes) *Subscription {
	sub := &Subscription{sifter: s, replica: replica, prefixes: prefixes, wake: wait.NewSignal()}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The view may be one that has yet to be sifted, which matters to the others.
	if now := sub.leap(true); len(s.all) == 0 {
		s.latest = now
	}
	s.setAll(append(s.all, sub))
	return sub
}

func (sub *Subscription) close() {
	s := sub.sifter
	s.mu.Lock()
	defer s.mu.Unlock()
	sub.lapse()
	s.setAll(slices.DeleteFunc(s.all, func(other *Subscription) bool { return other == sub }))
}

// take empties the queue. The caller must release the parcels.
func (sub *Subscription) take() (parcels []parcel, _ error) {
	sub.sifter.mu.Lock()
	defer sub.sifter.mu.Unlock()
	if sub.lapsed && sub.ended == nil {
		sub.leap(false)
	}
	if sub.ended != nil {
		return nil, sub.ended
	}
	parcels, sub.queue, sub.bytes = sub.queue, nil, 0
	sub.slack.Store(0)
	return parcels, nil
}

// The methods below need Sifter.mu.

// leap starts the queue afresh, with the newest view.
func (sub *Subscription) leap(audited bool) (now state.Milestone) {
	view := sub.sifter.store.Backend.Pin()
	now, sub.ended = state.MilestoneOf(view)
	sub.lapsed = false
	sub.push(parcel{DeltaHead: state.DeltaHead{Milestone: now, Kind: state.DeltaLeap, Audited: audited}, view: view})
	return now
}

func (sub *Subscription) push(p parcel) {
	full := sub.bytes > queueBytes+int(sub.slack.Load())
	sub.queue, sub.queued, sub.bytes = append(sub.queue, p), p.Index, sub.bytes+sizeOf(p.common)
	for _, event := range p.events {
		sub.bytes += itemOverhead + len(event.Kv.Key) + len(event.Kv.Value)
	}
	if p.view != nil {
		sub.bytes += viewBytes
	}
	sub.wanted = slices.DeleteFunc(sub.wanted, func(index uint64) bool { return index <= p.Index })
	if sub.wake.Raise(); full {
		sub.lapse()
	}
}

func (sub *Subscription) lapse() {
	release(sub.queue)
	sub.queue, sub.bytes, sub.lapsed = nil, 0, true
	sub.wake.Raise()
}

// land queues the latest milestone, unless it has been.
func (sub *Subscription) land() {
	if latest := sub.sifter.latest; !sub.lapsed && latest.Index > sub.queued {
		sub.push(parcel{DeltaHead: state.DeltaHead{Milestone: latest}})
	}
}

func (sub *Subscription) want(index uint64) {
	sub.wanted = append(sub.wanted[:min(len(sub.wanted), 1)], index)
}

func (sub *Subscription) dueAt(index uint64) bool {
	return len(sub.wanted) > 0 && sub.wanted[0] <= index
}
