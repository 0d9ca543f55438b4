package archive

// This file says which files have expired. No wall clock can make a file expire: it can only keep one.

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Ages knows how old one directory's bases are at the least. The zero Ages knows none.
type Ages struct {
	// taken has, on the monotonic clock, a time by which each base had been taken.
	taken map[file]time.Time
}

// note takes all the directory's files, in the order of writing. A base that is new to it is as old as the archive has
// run since. That leaves out each pause between two files, which may have been a step of the clock.
func (a *Ages) note(written catalog) {
	known := a.taken
	a.taken = map[file]time.Time{}
	at := time.Now()
	for i, f := range slices.Backward(written) {
		if i+1 < len(written) {
			if step := written[i+1].end.Time.Sub(f.end.Time); step.Abs() <= longestStep {
				at = at.Add(-step)
			}
		}
		if f.kind == kindBase {
			a.taken[f] = cmp.Or(known[f], at)
		}
	}
}

// A horizon says how far back an archive must reach.
type horizon struct {
	retention time.Duration
	// now is by the wall clock.
	now time.Time
	// live is of the era that is being written. It is the last, even if a rollback has given it a lower number.
	live file
}

// compare orders a directory's files by events, and by times only where the store stood still.
func (h horizon) compare(a, b file) int {
	rank := func(f file) uint64 {
		if f.sameEra(h.live) {
			return ^uint64(0)
		}
		return f.era
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.cluster, b.cluster),
		cmp.Compare(a.end.Index, b.end.Index), a.end.Time.Compare(b.end.Time))
}

// expired returns the files of the live directory's ID that no restore within the retention needs. Those come before
// the anchor, which is the newest usable base that is older than the retention both by its age and by its date.
// A file that is dated between the anchor and now stays, whatever the order says.
func (a *Ages) expired(files catalog, h horizon, usable func(base file) bool) catalog {
	own := files.without(func(f file) bool { return f.owner != h.live.owner })
	slices.SortFunc(own, h.compare)
	a.note(own)
	old := catalog(slices.Collect(maps.Keys(a.taken))).without(func(base file) bool {
		return time.Since(a.taken[base]) < h.retention || h.now.Sub(base.end.Time) < h.retention || !usable(base)
	})
	if len(old) == 0 {
		return nil
	}
	anchor := slices.MaxFunc(old, func(a, b file) int { return cmp.Or(a.end.Time.Compare(b.end.Time), h.compare(a, b)) })
	return files.without(func(f file) bool {
		return f.owner != anchor.owner || h.compare(f, anchor) >= 0 ||
			!f.end.Time.Before(anchor.end.Time) && !setBack(f.end.Time, h.now)
	})
}
