package archive

// A copy's place belongs to one cluster at a time. With two, such as a store and a rehearsal of its restore, no
// time names one state, and the head is that of whichever wrote last.
//
// Files are pruned, so they cannot say who was there first. A claim does: an empty file that stays, whose name has a
// turn, a cluster and when that began. The highest turn holds the place.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	claimPrefix = "0-claim-"
	claimFormat = claimPrefix + "%d-%x-%d"
)

// ErrTooSoon is no refusal yet. It ends within a minute.
var ErrTooSoon = errors.New("another cluster shipped to this prefix under a minute ago, and may still be running")

type claim struct {
	turn    int
	cluster uint64
	began   time.Time
}

func (c claim) name() string { return fmt.Sprintf(claimFormat, c.turn, c.cluster, c.began.UnixMilli()) }

func (c *Copy) claims() []claim { return claimsIn(maps.Keys(c.has)) }

func claimsIn(names iter.Seq[string]) (all []claim) {
	for name := range names {
		if !strings.HasPrefix(name, claimPrefix) {
			continue
		}
		var found claim
		var began int64
		if _, err := fmt.Sscanf(name, claimFormat, &found.turn, &found.cluster, &began); err == nil {
			found.began = time.UnixMilli(began)
			all = append(all, found)
		}
	}
	return all
}

// holders returns the claims of the highest turn. There are several if nothing could decide between their clusters.
func (c *Copy) holders() (highest []claim) {
	for _, found := range c.claims() {
		if len(highest) == 0 || found.turn > highest[0].turn {
			highest = []claim{found}
		} else if found.turn == highest[0].turn {
			highest = append(highest, found)
		}
	}
	return highest
}

// hasClaimed reports whether a cluster has a claim of any turn.
func (c *Copy) hasClaimed(cluster uint64) bool {
	return slices.ContainsFunc(c.claims(), func(found claim) bool { return found.cluster == cluster })
}

// A Tenure is a cluster's right to add to a copy.
type Tenure struct {
	// Claim must be in the copy before any other file, as an empty one.
	Claim string
	// Shared is set while another cluster adds to it too.
	Shared error
}

// Claim fails if the copy's place is another cluster's than the directory's.
// A cluster may follow one that had stopped before it began, as after a restore.
func (c *Copy) Claim(ctx context.Context, dir Dir) (Tenure, error) {
	h, err := readHead(ctx, dir)
	if err != nil {
		return Tenure{}, err
	}
	names, err := dir.Names(ctx)
	if err != nil {
		return Tenure{}, err
	}
	there := catalogOf(slices.Collect(maps.Keys(c.has)))
	rivals := rivalry{newest: h.newest, local: catalogOf(names), there: there, holders: c.holders()}
	rivals.heldBefore = c.hasClaimed(h.newest.cluster)
	own, err := rivals.claim()
	if err != nil {
		return Tenure{}, err
	}
	c.cluster = own.cluster
	return Tenure{own.name(), rivals.requireAlone(own.began)}, nil
}

// Admits reports whether [Copy.Claim] has passed a backlog's cluster. A directory goes on to another after a restore.
func (c *Copy) Admits(b Backlog) bool { return b.head.newest.cluster == c.cluster }

// A rivalry is what a directory and its copy show of the clusters that want the place.
type rivalry struct {
	newest       file // of the directory
	local, there catalog
	holders      []claim
	heldBefore   bool
}

func (r rivalry) isOwn(f file) bool { return f.cluster == r.newest.cluster }

func (r rivalry) claim() (claim, error) {
	if i := slices.IndexFunc(r.holders, func(c claim) bool { return c.cluster == r.newest.cluster }); i >= 0 {
		return r.holders[i], nil
	}
	files := slices.Concat(r.there, r.local, catalog{r.newest}).without(func(f file) bool { return !r.isOwn(f) })
	own := claim{cluster: r.newest.cluster, began: slices.MinFunc(files, byDate).end.Time}
	shipped := slices.ContainsFunc(r.there, r.isOwn)
	if len(r.holders) == 0 && shipped { // by release 6, which claimed nothing
		return own, nil
	}
	if len(r.holders) > 0 {
		own.turn = r.holders[0].turn
	}
	refusal := r.requireOthersStopped(own.began)
	if refusal == nil {
		own.turn++
	} else if !r.heldBefore && (!shipped || !files.ranAt(r.holders[0].began)) {
		return own, refusal
	}
	// Otherwise the holder came in while this cluster shipped nothing. It may be its successor, or a rehearsal.
	// So both ship: neither loses its backups, and a restore refuses the times that they share.
	return own, nil
}

func byDate(a, b file) int { return a.end.Time.Compare(b.end.Time) }

// ranAt reports whether there are files from just before a time and from just after it.
func (c catalog) ranAt(when time.Time) bool {
	within := func(from time.Time) bool {
		return slices.ContainsFunc(c, func(f file) bool {
			return f.end.Time.After(from) && f.end.Time.Sub(from) < currentFor
		})
	}
	return within(when.Add(-currentFor)) && within(when)
}

// othersLast returns the last file of any other cluster, but for those that this directory has gone on from.
func (r rivalry) othersLast() (last file, ok bool) {
	lasts := map[uint64]file{}
	for _, f := range r.there {
		if !r.isOwn(f) && byDate(f, lasts[f.cluster]) > 0 {
			lasts[f.cluster] = f
		}
	}
	others := catalog(slices.Collect(maps.Values(lasts))).without(func(f file) bool { return slices.Contains(r.local, f) })
	if len(others) == 0 {
		return last, false
	}
	return slices.MaxFunc(others, byDate), true
}

func (r rivalry) requireOthersStopped(began time.Time) error {
	switch last, ok := r.othersLast(); {
	case ok && last.end.Time.After(began):
		return r.sharedWith(last)
	case ok && time.Since(last.end.Time) < currentFor: // an idle store would not have shown yet that it still runs
		return ErrTooSoon
	}
	return nil
}

// requireAlone fails if another cluster has added a file since this one began, and since about its last.
func (r rivalry) requireAlone(began time.Time) error {
	own, shipped := r.there.last(r.isOwn)
	last, ok := r.othersLast()
	if ok && shipped && last.end.Time.After(began) && own.end.Time.Sub(last.end.Time) < currentFor {
		return r.sharedWith(last)
	}
	return nil
}

func (r rivalry) sharedWith(last file) error {
	return fmt.Errorf("cluster %x has shipped to this prefix while cluster %x ran, last %s: give each its own prefix",
		last.cluster, r.newest.cluster, last.name())
}
