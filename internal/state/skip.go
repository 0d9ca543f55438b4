package state

import (
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
)

// SkipsSince is the cluster version that brought SkipRevisions.
const SkipsSince = compat.Fifth

// SkipRevisions encodes the entry that does what [SkipTo] does, unless the store has been compacted that far.
func SkipRevisions(to int64) Command {
	return schema.AppendInt(envelope{kind: kindSkipRevisions, credential: Server}.seal(9), to)
}

func (u *update) skipRevisions(body []byte) error {
	d := schema.Decoder{Rest: body}
	to := d.Int()
	if d.Bad {
		return schema.ErrMalformed
	}
	if to > u.floor {
		u.compactAhead(max(to, u.revision+1))
	}
	return nil
}

// compactAhead goes on to a revision with no change, and compacts there.
func (u *update) compactAhead(revision int64) {
	u.revision, u.floor = revision, revision
	if len(u.effects.Events) == 0 {
		u.effects.EventsOmitted = true // or nothing would tell the watchers that the revision has moved
	}
}
