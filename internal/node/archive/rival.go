package archive

// A copy's place belongs to one cluster at a time. With two, such as a store and a rehearsal of its restore, no
// time names one state, and the head is that of whichever wrote last.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// dates are those of the first and the last of some files.
type dates struct{ first, last file }

func (c catalog) datesByCluster() map[uint64]dates {
	all := map[uint64]dates{}
	for _, f := range c {
		known, ok := all[f.cluster]
		if !ok || f.end.Time.Before(known.first.end.Time) {
			known.first = f
		}
		if !ok || f.end.Time.After(known.last.end.Time) {
			known.last = f
		}
		all[f.cluster] = known
	}
	return all
}

// RequireOwnPlace fails if the directory's cluster would share the copy's place with one that was there first.
// A cluster may follow one that had stopped before it began, as after a restore.
func (c *Copy) RequireOwnPlace(ctx context.Context, dir Dir) error {
	h, err := readHead(ctx, dir)
	if err != nil {
		return err
	}
	names, err := dir.Names(ctx)
	if err != nil {
		return err
	}
	local, cluster := catalogOf(names), h.newest.cluster
	there := catalogOf(slices.Collect(maps.Keys(c.has))).datesByCluster()
	ours, begun := there[cluster]
	began := local.datesByCluster()[cluster].first.end.Time
	for other, theirs := range there {
		ended := theirs.last.end.Time
		switch {
		case other == cluster || slices.Contains(local, theirs.last): // this directory has gone on from that one
		case !begun && ended.After(began), begun && theirs.outranks(ours):
			return fmt.Errorf("cluster %x has shipped to this prefix while cluster %x ran, last %s: give each its own prefix",
				other, cluster, theirs.last.name())
		case !begun && time.Since(ended) < currentFor: // an idle store would not have shown yet that it still runs
			return fmt.Errorf("cluster %x shipped to this prefix under a minute ago: waiting to see that it has stopped", other)
		}
	}
	c.cluster = cluster
	return nil
}

// Admits reports whether [Copy.RequireOwnPlace] has passed a backlog's cluster.
// A directory goes on to another after a restore.
func (c *Copy) Admits(b Backlog) bool { return b.head.newest.cluster == c.cluster }

// outranks reports whether a cluster was there before another, and was still at work when that last wrote.
func (d dates) outranks(other dates) bool {
	return d.first.end.Time.Before(other.first.end.Time) && d.last.end.Time.After(other.first.end.Time) &&
		other.last.end.Time.Sub(d.last.end.Time) < currentFor
}
