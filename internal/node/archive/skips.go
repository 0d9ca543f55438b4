package archive

// A migration that has lost etcd's changes to a compaction copies a new snapshot, and skips the revisions in between.
// No entry is missing then, so the names show no gap. This file finds it in the entries.

import (
	"fmt"

	"github.com/swapline/swapline/internal/node/apply"
)

// A skip is a gap within an era. Both of its ends can be restored.
type skip struct{ from, to Point }

// skips returns those in a file. An end that the file does not show has the revision 0.
func (c *changes) skips() (found []skip) {
	var shown Point
	for _, s := range c.stretches {
		for _, e := range s.entries {
			revision, skipping := apply.FromLog(e).Command.MirrorShows()
			if revision <= shown.Revision {
				continue
			}
			reached := Point{s.point.Time, e.GetIndex(), revision}
			if skipping {
				found = append(found, skip{shown, reached})
			}
			shown = reached
		}
		if s.noted && s.point.Revision > shown.Revision {
			shown = s.point
		}
	}
	return found
}

// skipsIn returns those of a chain whose files have been read.
func (r *reading) skipsIn(links chain) (found []skip) {
	shown := links[0].end
	for _, f := range links[1:] {
		for _, s := range r.outlines[f].skips {
			if s.from.Revision <= shown.Revision {
				s.from = shown
			}
			if s.to.Revision > s.from.Revision { // or the entry is from before the base, or a repeat
				found, shown = append(found, s), s.to
			}
		}
		if f.end.Revision > shown.Revision {
			shown = f.end
		}
	}
	return found
}

// requireUnskipped fails for a revision that the store never stood at, and whose changes the archive lacks.
func (r *reading) requireUnskipped(t Target, links chain) error {
	for _, s := range r.skipsIn(links) {
		if s.from.Revision < t.revision && t.revision < s.to.Revision {
			return fmt.Errorf("the archive does not reach %v (it has a gap, where a migration copied a new snapshot): "+
				"pass --until %d for the last point before that, or --until %d for the first after it",
				t, s.from.Revision, s.to.Revision)
		}
	}
	return nil
}

// spans returns the parts of history that the intact files, which have been read, can restore.
func (r *reading) spans() (spans []Span) {
	for _, links := range r.intact().runs() {
		span := spanOf(links[0], links.end())
		span.InJob = r.outlines[links[0]].inJob
		for _, s := range r.skipsIn(links) {
			before := span
			before.To, span.From, span.InJob = s.from, s.to, false
			spans = append(spans, before)
		}
		spans = append(spans, span)
	}
	return spans
}
