package datadir

import (
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// EndsAt reports whether a closed disk is known to have had no entry after last, which its storage file
// has or its log can give it. Only such a disk's file may be sealed, or restored without a warning. It changes nothing.
func (d Disk) EndsAt(last uint64) bool {
	var (
		applied uint64
		sealed  bool
	)
	err := d.readFile(func(image *backend.Image) error {
		applied, sealed = image.Mark().Index, image.Sealed
		return nil
	})
	id, idErr := d.identityIfIntact()
	if err != nil || idErr != nil {
		return false
	}
	if id.Seed != nil && id.Seed.Contents.Index == last || id.Accepted.Last == last { // its log is spent
		return !id.Incomplete
	}
	end, err := raftlog.End(d.Log())
	if err != nil || end == 0 { // a start puts an empty log in the place of a missing one
		return sealed && last == applied
	}
	return end == last || end <= applied
}
