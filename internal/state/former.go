package state

import (
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Former names every member that was removed or replaced after the index Since, up to Through. It is zero before the fourth version.
type Former struct {
	Since, Through uint64
	IDs            []uint64 `json:",omitempty"`
}

// Covers reports whether whoever was a member at index is either in the record or a member still.
func (f Former) Covers(index uint64) bool {
	return f.Since != 0 && f.Since <= index && index <= f.Through
}

// FormerMembers returns the file's record.
func FormerMembers(r backend.Reader) (Former, error) {
	stored, err := r.Get(schema.MetaBucket, schema.FormerKey)
	if stored == nil {
		return Former{}, err
	}
	d := schema.Decoder{Rest: stored}
	former := Former{Since: d.Uint(), Through: r.Mark().Index}
	for len(d.Rest) > 0 {
		former.IDs = append(former.IDs, d.Uint())
	}
	if d.Bad {
		return Former{}, schema.Damaged("malformed former members")
	}
	return former, nil
}

func storeFormer(b *backend.Batch, former Former) {
	stored := schema.AppendInt(nil, int64(former.Since))
	for _, id := range former.IDs {
		stored = schema.AppendInt(stored, int64(id))
	}
	b.Put(schema.MetaBucket, schema.FormerKey, stored)
}

// recordFormer adds a member that has left, if the file keeps the record.
func recordFormer(b *backend.Batch, id uint64) error {
	former, err := FormerMembers(b)
	if former.Since != 0 {
		former.IDs = append(former.IDs, id)
		storeFormer(b, former)
	}
	return err
}
