package store

// A disk that was set aside may be the only one with a lost write. So a replica serves nobody until that disk has
// been compared with the history that it would answer from. Package fork does the comparing.

import "github.com/swapline/swapline/internal/state"

// Scrutiny says how far the disks that were set aside have been examined.
type Scrutiny int32

const (
	// Compared means that all have been compared with the live disk, if there are any.
	Compared Scrutiny = iota
	// Shown means that they go with each request for a place or a feed, whose answerer compares them before it consents.
	Shown
	// Unreadable means that the system has failed to read one.
	Unreadable
)

// SetScrutiny is first called before the replica has a way to its cluster.
func (s *Store) SetScrutiny(now Scrutiny) { s.scrutiny.Store(int32(now)) }

// Unjudged reports whether a disk that was set aside has yet to be compared by anybody.
func (s *Store) Unjudged() bool {
	switch Scrutiny(s.scrutiny.Load()) {
	case Compared:
		return false
	case Shown: // release 5 consents without a look
		hasSource := s.heardVersion.Load() != 0 || s.Applier.Applied() > 0
		return hasSource && s.VersionForClients() < state.ChoicesSince
	}
	return true
}
