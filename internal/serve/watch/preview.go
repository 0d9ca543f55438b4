package watch

import "time"

const (
	// Crowds are handed their events sliceWatchers at a time, which takes a few milliseconds.
	sliceWatchers = 16 * crowdWatchers
	// Previews take at most one part in previewShare of the time.
	previewShare = 8
)

// A preview sends the other current watchers their new events between two slices of a crowd's.
//
// The batches stay in the inbox and the head does not move. Only a watcher that is sent something moves
// ahead of its cohort. Every preview starts from the head, so any watcher may be left out of one.
type preview struct{ notBefore time.Time }

// give must not be called while the hub has taken batches that it has yet to offer, since those may change permissions.
func (p *preview) give(h *Hub) {
	began := time.Now()
	if began.Before(p.notBefore) {
		return
	}
	batches := h.inbox.peek()
	// The copy of the cohort has the same groups, and a cursor of its own.
	d := delivery{hub: h, cohort: &cohort{indexes: h.current.indexed()}, early: true}
	d.handOut(d.offerEarly(batches, h.current.next)) // which does nothing after a failure; the hub will meet that again
	for _, b := range batches {
		b.view.Release()
	}
	p.notBefore = began.Add(previewShare * time.Since(began))
}

// offerEarly returns the first revision that it left out. It offers no more than is handed out
// at once, since a watcher that was left out of one handout must not be in the next.
func (d *delivery) offerEarly(batches []batch, next int64) int64 {
	for _, b := range batches {
		if b.authChanged || b.omitted || b.from > next {
			break
		}
		d.reader = b.view
		for _, event := range b.events {
			if revision := event.Kv.ModRevision; revision > d.revision && d.due {
				return revision
			} else if revision >= next {
				d.offer(event)
			}
		}
		next = max(next, b.view.Mark().Revision+1)
	}
	return next
}

// mayPreview is false while a request is waiting, since a watcher that is ahead of the head cannot be told its progress.
func (s *Stream) mayPreview() bool { return s.out.asked.Load() == 0 }

// moveAhead follows a preview's response. No progress may take the client back from there.
func (w *watcher) moveAhead(through int64) {
	w.next, w.firstProgress = through+1, max(w.firstProgress, through)
}
