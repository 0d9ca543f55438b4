package backend

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestNotesStayTrueThroughFlushesDroppedBatchesAndSwaps(t *testing.T) {
	const bucket Bucket = 3
	r, random := newReplica(t), rand.New(rand.NewPCG(1, 2))
	found := 0
	for round := range 300 {
		b := r.Begin()
		applyEntries(b, b.Mark().Index+1)
		for range 8 {
			family := random.Uint64N(6)
			prefix := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
			switch key := append(prefix(family), byte(random.IntN(3))); random.IntN(12) {
			case 0:
				b.Put(bucket, key, nil)
			case 1:
				b.Delete(bucket, key)
			}
			var want string
			check(t, b.Scan(bucket, prefix(family), prefix(family+1), func(key, _ []byte) bool {
				want += string(key)
				return true
			}))
			if got, ok := b.Note(bucket, family); !ok {
				b.SetNote(bucket, family, want)
			} else if found++; got != want {
				t.Fatalf("round %d: family %d is noted as %x, and has %x", round, family, got, want)
			}
		}
		if random.IntN(3) == 0 {
			continue
		}
		if b.Publish(); round%50 == 0 {
			r.install(r.stage(snapshotAt(t, r.mark().Index+1, 0)))
		} else if random.IntN(3) == 0 {
			r.flush()
		}
	}
	if found == 0 {
		t.Error("no note was ever kept")
	}
}
