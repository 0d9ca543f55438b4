// Package sift picks out of what a replica applies the part that each partial replica below it
// holds, and sends that as deltas. The applier looks each event up once, however many they are.
//
// A replica hears of the other writes only through milestones, which it is sent when it needs
// one: for a read, after a reply to one of its calls, and with each beat.
//
// Invariants:
//  1. A subscription's queue leads, with no gap, from the last delta sent to the last milestone queued.
//     Between that and the sifter's latest, nothing has happened that concerns it.
//  2. The applier never waits for a subscriber. A queue that grows too long is dropped, and made up for from a view.
package sift

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Sifter serves the partial replicas below one replica with a whole file.
type Sifter struct {
	// Memory is charged with the large deltas of leaps, and Lists with the changes that a leap or file has yet to send.
	// They and Logger must be set before the first Send.
	Memory, Lists *memory.Account
	Logger        *slog.Logger

	store *store.Store
	// count is that of the subscriptions.
	count atomic.Int32
	// hashing has a token while a hash is being made.
	hashing chan struct{}
	// files counts those that are being sent.
	files     atomic.Int32
	sentBytes prometheus.Counter

	mu     sync.Mutex
	recent recentChanges
	all    []*Subscription
	// takers has the subscriptions by prefix, and lengths those of the prefixes.
	takers  map[string][]*Subscription
	lengths []int
	loans   map[uint64]*loan // by replica
	// latest is the last milestone that was sifted. It is kept up only while there are subscriptions.
	latest state.Milestone
}

// New returns a Sifter, which must be shown all that the store's applier does from now on.
func New(disk *store.Store, metrics prometheus.Registerer) *Sifter {
	declare := metric.In(metrics)
	s := &Sifter{store: disk, loans: map[uint64]*loan{}, hashing: make(chan struct{}, 1)}
	s.sentBytes = declare.Counter("swapline_partial_feed_bytes_total", "Bytes of deltas and files sent to partial replicas.")
	declare.GaugeFunc("swapline_partial_replicas", "Partial replicas that this replica feeds.", func() float64 { return float64(s.count.Load()) })
	s.Swapped()
	return s
}

// Feeding reports whether there is any subscription.
func (s *Sifter) Feeding() bool { return s.count.Load() > 0 }

// Busy reports whether enough files are being sent, and none has been begun for this replica.
func (s *Sifter) Busy(replica uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sendsEnough() && s.loans[replica] == nil
}

func (s *Sifter) sendsEnough() bool { return int(s.files.Load()) > cores.Most()/2 }

// beginFile counts one more, unless enough are being sent.
func (s *Sifter) beginFile() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sendsEnough() {
		return false
	}
	s.files.Add(1)
	return true
}

// Reaches reports whether deltas can lead on from a milestone, so that no file is needed.
func (s *Sifter) Reaches(have state.Milestone) bool {
	view := s.store.Backend.Pin()
	defer view.Release()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recent.reaches(have.Index) && !have.CompactedIn(view)
}

// Applied takes the effects of the view that the applier has just published.
func (s *Sifter) Applied(view *backend.View, fx *state.Effects) {
	s.mu.Lock()
	defer s.mu.Unlock()
	mark := view.Mark()
	concernsAll := s.recent.add(mark, fx.Common) || fx.JobChanged
	if len(s.all) == 0 {
		return
	}
	now, err := state.MilestoneOf(view)
	if err != nil {
		s.endAll(err)
		return
	}
	if !fx.EventsOmitted {
		s.route(fx.Events)
	}
	for _, sub := range s.all {
		switch {
		case sub.lapsed || mark.Index <= sub.queued:
		case fx.EventsOmitted:
			sub.land()
			view.Retain()
			sub.push(parcel{DeltaHead: state.DeltaHead{Milestone: now, Kind: state.DeltaLeap}, view: view})
		case concernsAll || len(sub.matched) > 0 || sub.dueAt(mark.Index):
			sub.push(parcel{DeltaHead: state.DeltaHead{Milestone: now}, events: sub.matched, common: fx.Common})
		}
		sub.matched = nil
	}
	s.latest = now
}

func (s *Sifter) route(events []state.Event) {
	for _, event := range events {
		key := event.Kv.Key
		for _, length := range s.lengths {
			if length > len(key) {
				break
			}
			for _, sub := range s.takers[string(key[:length])] {
				sub.matched = append(sub.matched, event)
			}
		}
	}
}

// Audited follows Applied for the view at an audit's marker. Every subscriber then compares its file with that.
func (s *Sifter) Audited(view *backend.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range s.all {
		if !sub.lapsed {
			view.Retain()
			sub.push(parcel{DeltaHead: state.DeltaHead{Milestone: s.latest, Audited: true}, view: view})
		}
	}
}

// Swapped learns that the applier has installed another file. The subscribers do better at a replica that has not lagged.
func (s *Sifter) Swapped() {
	view := s.store.Backend.Pin()
	defer view.Release()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = recentChanges{after: view.Mark().Index, last: view.Mark().Index, floor: view.Mark().Floor}
	s.endAll(errSwapped)
}

func (s *Sifter) endAll(why error) {
	for _, sub := range s.all {
		sub.lapse()
		sub.ended = why
	}
	s.setAll(nil)
}

// setAll needs mu.
func (s *Sifter) setAll(all []*Subscription) {
	s.all, s.takers, s.lengths = all, map[string][]*Subscription{}, nil
	s.count.Store(int32(len(all)))
	for _, sub := range all {
		for _, prefix := range sub.prefixes {
			s.takers[prefix], s.lengths = append(s.takers[prefix], sub), append(s.lengths, len(prefix))
		}
	}
	slices.Sort(s.lengths)
	s.lengths = slices.Compact(s.lengths)
}

// Land sends a replica the latest milestone, and returns its index. That is zero if the replica is not fed from here.
func (s *Sifter) Land(replica uint64) (index uint64) {
	s.each(replica, func(sub *Subscription) {
		sub.land()
		index = s.latest.Index
	})
	return index
}

// Answered learns that a replica has been sent a reply. If it is fed from here, it soon gets a milestone
// that covers what the reply shows, without which it could answer nothing from its file.
func (s *Sifter) Answered(replica uint64) {
	if !s.Feeding() {
		return
	}
	index := s.store.LastIndex()
	s.each(replica, func(sub *Subscription) {
		if index <= s.latest.Index {
			sub.land()
		} else {
			sub.want(index)
		}
	})
}

func (s *Sifter) each(replica uint64, visit func(*Subscription)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range s.all {
		if sub.replica == replica {
			visit(sub)
		}
	}
}
