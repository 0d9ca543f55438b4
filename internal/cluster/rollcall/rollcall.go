// Package rollcall decides which replicas a recovery has heard from, and which of their disks to go on from.
// `swapline accept` and a forced promotion both use it.
//
// Any replica may hold the only copy of an acknowledged write. So a replica counts as heard only if its own disk
// answers. Whatever else answers under its name or at its address shows nothing of that disk, which may merely not be
// mounted. Only an operator can let a recovery go on without it.
package rollcall

import (
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// A Standing says what is known of a replica's disk. Each says more than those before it.
type Standing int

const (
	// Silent means that nobody answers in its place.
	Silent Standing = iota
	// Displaced means that another replica's disk does.
	Displaced
	// Empty means that a directory with no data does, which no operator has vouched for.
	Empty
	// Unreadable means that its disk is there, but may have had more than it shows.
	Unreadable
	// Replaced means that an operator has accepted another directory in its place.
	Replaced
	// Heard means that its disk has shown all that it has.
	Heard
)

// Settled reports whether a recovery may go on though the replica was not given up.
func (s Standing) Settled() bool { return s >= Replaced }

// String is a predicate, whose subject is the replica.
func (s Standing) String() string {
	return [...]string{
		"does not answer", "has another replica's disk in its place", "answers from an empty directory, as if its volume were not mounted",
		"answers that its disk cannot be read to its end", "has an empty or older disk in its place", "was heard",
	}[s]
}

// An Answer is what one running replica has shown.
type Answer struct {
	// Place has the name and the peer URLs under which it runs.
	Place state.Member
	// Owner is the replica that last wrote its disk. If that is not known, the disk counts as that of the place.
	Owner state.Member
	// Shows is Empty, Unreadable or Heard.
	Shows Standing
	// Accepted is set if an operator has chosen the directory for this recovery.
	Accepted bool
}

// Known reports whether anything says who an owner is.
func Known(owner state.Member) bool {
	return owner.ID != 0 || owner.Name != "" || len(owner.PeerURLs) > 0
}

// Of returns the standing of the replica at these peer URLs, given the answers that may be its own.
func Of(urls []string, answers ...Answer) Standing {
	return Take([]state.Member{{PeerURLs: urls}}, answers)[0]
}

// Take returns the standing of each replica on the roll.
func Take(roll []state.Member, answers []Answer) []Standing {
	standings := make([]Standing, len(roll))
	note := func(i int, s Standing) {
		if i >= 0 {
			standings[i] = max(standings[i], s)
		}
	}
	for _, a := range answers {
		place, owner := PlaceOn(roll, a.Place), ownerOn(roll, a.Owner)
		spare := func(other Answer) bool { // the two have exchanged places, or one has a copy
			return PlaceOn(roll, other.Place) == owner && (other.Shows == Empty && other.Accepted || ownerOn(roll, other.Owner) == owner)
		}
		switch note(owner, a.Shows); {
		case a.Shows == Empty && a.Accepted:
			note(place, Replaced)
		case !Known(a.Owner):
			note(place, a.Shows)
		case place == owner || place < 0:
		case a.Accepted && (owner >= 0 && slices.ContainsFunc(answers, spare) || owner < 0 && namesake(a.Owner)(roll[place])):
			note(place, Replaced)
		default:
			note(place, Displaced)
		}
	}
	return standings
}

func namesake(of state.Member) func(state.Member) bool {
	return func(m state.Member) bool { return m.Name != "" && m.Name == of.Name }
}

// PlaceOn returns the one replica in whose place another runs, or -1.
func PlaceOn(roll []state.Member, runs state.Member) int {
	if i := slices.IndexFunc(roll, namesake(runs)); i >= 0 {
		return i
	}
	return slices.IndexFunc(roll, func(m state.Member) bool { return peer.Overlap(m.PeerURLs, runs.PeerURLs) })
}

// ownerOn returns the replica that an owner is, or -1. Read replicas and places that nobody has taken go by address.
func ownerOn(roll []state.Member, owner state.Member) int {
	return slices.IndexFunc(roll, func(m state.Member) bool {
		return m.ID != 0 && m.ID == owner.ID || (m.ID == 0 || owner.ID == 0 || m.Name == "") && peer.Overlap(m.PeerURLs, owner.PeerURLs)
	})
}
