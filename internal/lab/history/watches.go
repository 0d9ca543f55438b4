package history

import "slices"

// cursor follows one watch. Everything up to delivered has reached its client.
type cursor struct {
	*Watched
	delivered int64
}

// checkWatches replays each watch against the model. A watch is dropped at its
// first fault, since all that follows would repeat the news.
func (c *checker) checkWatches() {
	watches := map[int64]*cursor{}
	for _, r := range c.Records {
		w := r.Watch
		if w == nil {
			continue
		}
		if w.Created != nil {
			watches[w.ID] = &cursor{Watched: w.Created, delivered: w.Created.Start - 1}
			if w.Created.Start == 0 {
				watches[w.ID].delivered = r.Revision
			} else if r.Revision >= w.Created.Start && !c.StaleReplicas {
				c.fail(ExactWatches, r, "its header claims revisions that the watch is yet to get")
			}
			continue
		}
		if at := watches[w.ID]; at != nil && !c.advance(at, r) {
			delete(watches, w.ID)
		}
	}
}

// advance checks one response, and reports whether the watch goes on.
func (c *checker) advance(at *cursor, r *Record) bool {
	w := r.Watch
	if w.Compacted > 0 {
		c.Counts[WatchesCanceled]++
		if w.Compacted <= at.delivered+1 || w.Compacted > c.floorAsked.before(r.Return) {
			c.fail(TrueCompaction, r, "the watch needed revision %d, which no compaction had passed", at.delivered+1)
		}
		return false
	}
	last := r.Revision
	var got []KV
	for _, e := range w.Events {
		got, last = append(got, e.KV), e.Mod
	}
	if !c.StaleReplicas {
		last = max(last, r.Revision) // some clients resume from the header
	}
	if last > c.model.horizon {
		return false // watches outlive the witness by a moment
	}
	want := slices.DeleteFunc(slices.Clone(c.model.changes(at.delivered, last)), func(kv KV) bool { return !at.contains(kv.Key) })
	if last < at.delivered || !slices.Equal(got, want) {
		c.fail(ExactWatches, r, "a watch of %+v, complete to revision %d, was due %+v", *at.Watched, at.delivered, want)
		return false
	}
	at.delivered = last
	c.Counts[WatchEvents] += len(got)
	if len(got) == 0 {
		c.Counts[WatchProgress]++
	}
	return !at.Prev || c.checkPrevious(r)
}

// checkPrevious requires each event's earlier version, unless that may be compacted.
func (c *checker) checkPrevious(r *Record) bool {
	for _, e := range r.Watch.Events {
		want := c.model.get(e.Key, e.Mod-1)
		compacted := e.Prev == KV{} && e.Mod <= c.floorAsked.before(r.Return)
		if e.Prev != want && !compacted {
			c.fail(ExactWatches, r, "before revision %d the key was %+v", e.Mod, want)
			return false
		}
	}
	return true
}
