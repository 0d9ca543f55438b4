package state

import (
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Changes at the floor stay, and the floor cannot pass the newest revision. So the
// room that the newest revision's deletions take comes back only after one more.

// DeletionsAtFloor reports whether there are deletions that only a new revision would let a compaction remove.
func DeletionsAtFloor(r backend.Reader) (found bool, err error) {
	k := keyspaceOf(r)
	if k.floor < k.revision {
		return false, nil
	}
	err = k.skim(locator{revision: k.floor}, func(v *version) (bool, error) {
		found = !v.live()
		return !found, nil
	})
	return found, err
}

// SpendRevision encodes the entry that adds a revision with no change, and compacts
// there. It does nothing unless the given revision is still the newest.
func SpendRevision(newest int64) Command {
	return schema.AppendInt(envelope{kind: kindSpendRevision, credential: Server}.seal(9), newest)
}

func (u *update) spendRevision(body []byte) error {
	d := schema.Decoder{Rest: body}
	if newest := d.Int(); d.Bad {
		return schema.ErrMalformed
	} else if newest != u.revision {
		return nil
	}
	u.compactAhead(u.revision + 1)
	return nil
}
