package store

import (
	"cmp"
	"fmt"

	"github.com/swapline/swapline/internal/state"
)

// FileStoreID returns the store ID in the storage file, or zero.
func (s *Store) FileStoreID() state.StoreID {
	view := s.Backend.Pin()
	defer view.Release()
	id, _ := state.StoreOf(view) // an unreadable file stops the replica anyway
	return id
}

// StoreID returns the ID of the store that this disk has or is to found. Failing that it is the
// ID that was expected, if any.
func (s *Store) StoreID() state.StoreID {
	return cmp.Or(s.Identity().Founds(), s.FileStoreID(), s.expected)
}

// ExpectedID returns the store ID in the replica's settings, or zero.
func (s *Store) ExpectedID() state.StoreID { return s.expected }

// Expect takes the store ID in the replica's settings, and fails if the disk has another. It directly follows Open.
func (s *Store) Expect(id state.StoreID) error {
	if s.expected = id; id == 0 || s.StoreID() == id {
		return nil
	}
	otherwise := "use that store's data"
	switch seed := s.Identity().Seed; {
	case seed == nil || seed.Accepted:
	case seed.Init:
		otherwise = "empty this directory, which has no data yet: only one voter needs `swapline init`, and only for a new store"
	default:
		otherwise = "restore again with that --store-id"
	}
	return fmt.Errorf("%s belongs to store %v, and --store-id is %v: correct the setting, or %s", s.Dir.Path(), s.StoreID(), id, otherwise)
}

// WriteStoreID is for the founding of a cluster. Nothing may have been enqueued.
func (s *Store) WriteStoreID(id state.StoreID) {
	b := s.Backend.Begin()
	state.SetStoreID(b, id)
	b.Publish()
}

// WriteRegions is the same for [state.FoundRegions].
func (s *Store) WriteRegions(given state.Regions) error {
	b := s.Backend.Begin()
	defer b.Publish()
	return state.FoundRegions(b, given)
}
