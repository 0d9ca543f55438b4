package health

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// A Place is where an operator has put a replica.
type Place struct {
	// Zone is empty if none was named.
	Zone string `json:",omitempty"`
	// Priority ranks a voter for the lead. The highest goes first.
	Priority uint16 `json:",omitempty"`
}

// Meet notes the place of a member that has greeted this one.
func (j *Judge) Meet(id uint64, place Place) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.places[id] = place
}

// Remove drops the place of a former member.
func (j *Judge) Remove(id uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.places, id)
}

// PlaceOf returns what Meet was last told of another member.
func (j *Judge) PlaceOf(id uint64) Place {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.places[id]
}

// SetLeaving says whether this replica is about to stop. The others then choose it for nothing.
func (j *Judge) SetLeaving(leaving bool) { j.leaving.Store(leaving) }

// Leaving returns what was last set.
func (j *Judge) Leaving() bool { return j.leaving.Load() }

// AnnounceDrain says that this replica may begin to leave at any moment, until that is withdrawn. It goes on as before meanwhile.
func (j *Judge) AnnounceDrain() (withdraw func()) {
	j.drains.Add(1)
	return func() { j.drains.Add(-1) }
}

// MayLeave reports whether this replica is leaving, or has announced a drain.
func (j *Judge) MayLeave() bool { return j.drains.Load() > 0 || j.Leaving() }

// Helpers returns the fit followers, to which this member can turn for a read, for events or for a file.
// Those in its zone come first, and each turn puts another of them at the front.
// A read replica has none: it turns to its upstream.
func (j *Judge) Helpers(turn uint64) []peer.Address {
	leader := j.Leader()
	j.mu.Lock()
	defer j.mu.Unlock()
	var near, far []peer.Address
	var donor []peer.Address // whose replies would queue behind the file
	for _, p := range j.peers {
		switch {
		case p.address.Member == leader || p.address.URL == "" || !p.fit():
		case p.address.Member == j.donor:
			donor = append(donor, p.address)
		case p.Zone == j.Place.Zone:
			near = append(near, p.address)
		default:
			far = append(far, p.address)
		}
	}
	if len(near)+len(far) == 0 {
		return donor
	}
	n, f := turn%uint64(cmp.Or(len(near), 1)), turn%uint64(cmp.Or(len(far), 1))
	return slices.Concat(near[n:], near[:n], far[f:], far[:f])
}

// DonorTurn returns the turn of Helpers from which to take a donor. Voters that
// are unfit together, as when a zone returns, get turns in a row, and so different donors.
func (j *Judge) DonorTurn() uint64 {
	s := j.fresh().situation
	unfit := slices.DeleteFunc(slices.Sorted(slices.Values(s.Voters)), j.IsFit)
	if turn := slices.Index(unfit, s.Self); turn >= 0 && len(unfit) > 1 {
		return uint64(turn)
	}
	return rand.Uint64()
}

// LacksHelper reports whether there is no helper, or none in this zone though a follower is known to be there.
func (j *Judge) LacksHelper() bool {
	helpers, leader, zone := j.Helpers(0), j.Leader(), j.Place.Zone
	if len(helpers) == 0 || zone == "" {
		return len(helpers) == 0
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for id, place := range j.places {
		if id != leader && place.Zone == zone {
			return j.places[helpers[0].Member].Zone != zone
		}
	}
	return false
}
