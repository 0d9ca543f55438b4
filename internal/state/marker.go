package state

// A file can arrive, or outlive a crash, without the log that led to it. So it
// records how long its last change of members went without a marker
// (raftnode/membership.go), which the log would otherwise show.

import (
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Unmarked spans a change of members, made or refused, and the first entries of leaders that directly follow it.
type Unmarked struct{ Change, Last uint64 }

// LastUnmarked returns the span of the last change. It is zero until there is one at the third version.
func LastUnmarked(r backend.Reader) (Unmarked, error) {
	stored, err := r.Get(schema.MetaBucket, schema.UnmarkedKey)
	if stored == nil {
		return Unmarked{}, err
	}
	d := schema.Decoder{Rest: stored}
	span := Unmarked{Change: d.Uint(), Last: d.Uint()}
	if d.Bad {
		return Unmarked{}, schema.Damaged("malformed span of the last change of members")
	}
	return span, nil
}

// extendUnmarked notes that this entry is a leader's first.
func (u *update) extendUnmarked() error {
	span, err := LastUnmarked(u.r)
	if span.Change != 0 && span.Last == u.index-1 {
		u.endUnmarkedHere(span.Change)
	}
	return err
}

func (u *update) endUnmarkedHere(change uint64) {
	u.batch.Put(schema.MetaBucket, schema.UnmarkedKey, schema.AppendInt(schema.AppendInt(nil, int64(change)), int64(u.index)))
}
