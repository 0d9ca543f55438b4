package backend

import (
	"bytes"
	"encoding/binary"
	"unique"

	"github.com/swapline/swapline/internal/memory"
)

// notes are what the applier has worked out from families of keys. A family is those of a bucket's keys that start
// with one big-endian number. Like a memo's entry, a note holds for any later batch, until its family is written.
type notes [buckets]memory.Table[unique.Handle[string]]

func (n *notes) forget(b Bucket, key []byte) {
	if len(key) >= memoKeyBytes {
		n[b].Delete(binary.BigEndian.Uint64(key))
	}
}

// Note returns what SetNote was given for a family, if none of its keys has been written or deleted since.
func (b *Batch) Note(bucket Bucket, family uint64) (note string, ok bool) {
	if kept := b.parent.generation.notes[bucket].Get(family); kept != nil {
		return kept.Value(), true
	}
	return "", false
}

// SetNote may keep a note in memory, which must follow from the family's entries alone. Equal notes share their bytes.
func (b *Batch) SetNote(bucket Bucket, family uint64, note string) {
	// The upper overlay and a spill may have writes that are never published.
	prefix := binary.BigEndian.AppendUint64(nil, family)
	if b.Spilled() || bytes.HasPrefix(b.upper.seek(bucket, prefix).key, prefix) {
		return
	}
	b.parent.generation.notes[bucket].Set(family, unique.Make(note))
}

// DropNote frees the note of a family that will not be asked about again.
func (b *Batch) DropNote(bucket Bucket, family uint64) {
	b.parent.generation.notes[bucket].Delete(family)
}
