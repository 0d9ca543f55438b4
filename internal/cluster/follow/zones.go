package follow

// The log should enter each zone once, or not at all if the zone has a follower. A read
// replica that is fed from outside its zone is an inlet, and keeps looking for an upstream
// inside. Inlets are ordered, and one moves only under an earlier one, so that two
// never move under each other, and the first is left.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/census"
)

// An Inlet is the replica through which the log enters a zone: a voter, or a read replica that is fed from outside.
type Inlet struct {
	Depth int
	ID    uint64
}

func (i Inlet) before(other Inlet) bool {
	return cmp.Or(cmp.Compare(i.Depth, other.Depth), cmp.Compare(i.ID, other.ID)) < 0
}

// suits reports whether an upstream is in the zone that a request insists on, if it does.
func (r request) suits(upstream beat) bool {
	return r.Within == "" || r.Within == upstream.Zone && (r.Before == Inlet{} || upstream.Inlet.before(r.Before))
}

// leadsTo reports whether a search within a zone should go down to a downstream.
func (d *downstream) leadsTo(zone string) bool {
	return zone == "" || d.zone == zone || slices.ContainsFunc(d.cards, func(c census.Card) bool { return c.Zone == zone })
}

// foreign reports whether this replica has a zone, and the upstream is not in it.
func (f *Follower) foreign(upstream beat) bool { return f.Zone != "" && upstream.Zone != f.Zone }

// inletUnder returns the inlet that this replica has under an upstream.
func (f *Follower) inletUnder(upstream beat, self uint64) Inlet {
	if f.foreign(upstream) {
		return Inlet{len(upstream.Path) + 1, self}
	}
	return upstream.Inlet
}

// homeward returns a search of this replica's own zone.
func (f *Follower) homeward() *search {
	s := f.newSearch()
	s.request.Within, s.request.Before = f.Zone, f.Position().Inlet
	return s
}

// lookHomeFirst runs a search, unless that is for a file and this replica's zone has a donor that is free or soon
// will be. It returns the search that decided. For the log alone, any upstream will do for a moment, and sooner.
func (f *Follower) lookHomeFirst(ctx context.Context, anywhere *search, since time.Time) (*search, *feed) {
	if f.Zone != "" && anywhere.request.TakesFile {
		home := f.homeward()
		home.request.TakesFile, home.request.Unfed, home.stagger = true, true, 0
		if found := f.look(ctx, home); found != nil || home.busy && time.Since(since) < zoneTimeout {
			return home, found
		}
	}
	return anywhere, f.look(ctx, anywhere)
}
