package store

import (
	"cmp"
	"math"

	"github.com/swapline/swapline/internal/node/datadir"
)

// UnknownOrigin stands for every file of the first release, which kept no record of the files that it took.
const UnknownOrigin = math.MaxUint64

// Origin returns the member whose applying made this disk's state. That is this
// replica, unless it has taken a file that no audit has confirmed since.
func (s *Store) Origin() uint64 {
	id := s.Identity()
	return cmp.Or(id.Received.Origin, id.Member)
}

// NoteOrigin records where the file at index comes from. It is called before
// the swap, so that no crash leaves a copy that passes for an original.
func (s *Store) NoteOrigin(origin, index uint64) error {
	return s.UpdateIdentity(func(id *datadir.Identity) { id.Received = datadir.Received{Origin: origin, Index: index} })
}

// Confirm records that an audit has found the state at index right. From there
// on, whatever goes wrong with it is this replica's own doing.
func (s *Store) Confirm(index uint64) error {
	if s.Identity().Received == (datadir.Received{}) {
		return nil
	}
	return s.UpdateIdentity(func(id *datadir.Identity) {
		if id.Received.Index <= index {
			id.Received = datadir.Received{}
		}
	})
}
