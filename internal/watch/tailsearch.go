package watch

// A lender names a large revision in place of sending it. The borrower then reads
// it through once, a piece at a time, to find each watcher's tail (see tail.go).

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

// A tailSearch belongs to the hub's goroutine. It changes no cursor until it is complete.
type tailSearch struct {
	hub      *Hub
	revision int64
	// born is the hub's count of watchers as it began. Later ones may have missed a piece.
	born    uint64
	prevKV  bool
	tails   map[*watcher]*tail
	matched [][]*watcher
}

// findTails moves the watchers that are at a large revision past it. It calls between after each piece.
func (l *loan) findTails(revision int64, between func()) error {
	h := l.hub
	s := tailSearch{hub: h, revision: revision, tails: map[*watcher]*tail{}}
	h.await(func() { s.born, s.prevKV = h.born, h.wantPrevKV > 0 })
	want := pieceWant{stretch{revision, 0, pastLast}, choice{PrevKV: s.prevKV}, excerptBytes}
	for peer := uint64(0); want.Stretch.From < pastLast; between() {
		events, next, err := h.pieces.get(want, 0, &peer, h.inbox.open)
		piece, err := parseExcerpt(events, err)
		if err != nil {
			return err
		}
		if !h.inbox.open() {
			return errStopped
		}
		h.await(func() { s.measure(piece, want.Stretch.From) })
		want.Stretch.From = next
	}
	h.await(s.deliver)
	return nil
}

func (s *tailSearch) covers(w *watcher) bool { return w.born <= s.born }

func (s *tailSearch) measure(piece *pb.WatchResponse, first uint32) {
	var e encoder
	for i, each := range piece.Events {
		event, sizes := state.Event{Event: each}, [2]int{}
		s.matched = s.hub.watchers.match(event.Kv.GetKey(), s.matched[:0])
		for _, group := range s.matched {
			for _, w := range group {
				if w.next > s.revision || !s.covers(w) || w.filters(event) {
					continue
				}
				if s.tails[w] == nil {
					s.tails[w] = newTail(w)
				}
				if sizes[w.form()] == 0 {
					sizes[w.form()] = e.measure(event, w.prevKV)
				}
				s.tails[w].add(s.revision, first+uint32(i), sizes[w.form()])
			}
		}
	}
	s.hub.metrics.borrowed.Add(float64(len(piece.Events)))
}

func (s *tailSearch) deliver() {
	h := s.hub
	var uncovered []*watcher
	h.skipTo(s.revision)
	h.step(nil, s.revision, s.revision+1, func(d *delivery) int64 {
		d.gather(s.revision)
		for _, w := range slices.Clone(d.cohort.members) {
			switch {
			case !s.covers(w):
				d.cohort.remove(w)
				uncovered = append(uncovered, w)
			case s.tails[w] == nil:
			case w.stream.out.queue.Len() >= maxUnsent && !w.stream.out.hasRoom():
				h.stall(w, s.revision)
			default:
				w.stream.out.charge(&w.stream.streamBatch.load, d.enlist(w)+len(s.tails[w].stretches)*stretchBytes, 0)
				w.tail, w.next = s.tails[w], s.revision+1
			}
		}
		return s.revision + 1
	})
	for _, w := range uncovered {
		h.fallBehind(w, s.revision)
	}
}
