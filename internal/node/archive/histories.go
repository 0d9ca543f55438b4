package archive

// A replica begins a new era only for a rollback that its own directory shows. So a copy that has the files
// of two directories, or of one that was reverted with the voters, can hold two histories that no name tells apart.

import (
	"context"
	"fmt"

	"github.com/swapline/swapline/internal/epoch"
)

// requireOneHistory refuses a revision that another history has too. The chosen file is the first of its chain to reach it.
func (r *reading) requireOneHistory(ctx context.Context, t Target, chosen file) error {
	if t.revision == 0 || chosen.kind != kindChanges {
		return nil
	}
	for _, other := range r.intact().firstToReach(t.revision) {
		if other == chosen || other.cluster != chosen.cluster {
			continue
		}
		theirs, err := r.changes(ctx, other)
		if err != nil { // it restores nothing
			continue
		}
		ours, err := r.changes(ctx, chosen)
		if err != nil {
			return err
		}
		end := min(chosen.end.Index, other.end.Index)
		if epoch.Compare(ours.historyAt(max(end, chosen.after)), theirs.historyAt(max(end, other.after))) == epoch.Forked {
			return fmt.Errorf("two histories each have a %v, as after a rollback, one in %s and one in %s: give a time, or a directory with only one history's files",
				t, other.name(), chosen.name())
		}
	}
	return nil
}

// firstToReach returns the files of changes that reach a revision, and follow a file of their era which does not.
func (c catalog) firstToReach(revision int64) catalog {
	short := map[eraID]uint64{}
	for _, f := range c {
		if f.end.Revision < revision {
			short[f.eraID()] = max(short[f.eraID()], f.end.Index)
		}
	}
	return c.without(func(f file) bool {
		return f.kind != kindChanges || f.end.Revision < revision || f.after > short[f.eraID()]
	})
}

// forksFrom reports whether a file is of another history than the one before it. Both have been read.
func (r *reading) forksFrom(ctx context.Context, before, f file) bool {
	theirs := r.outlines[f].start
	if f.after < before.end.Index { // they may agree where it starts
		content, err := r.changes(ctx, f)
		if err == nil {
			theirs = content.historyAt(min(before.end.Index, f.end.Index))
		}
	}
	return epoch.Compare(r.outlines[before].end, theirs) == epoch.Forked
}
