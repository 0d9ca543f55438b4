package backend

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestRecallAgreesWithGetThroughFlushesDroppedBatchesAndSwaps(t *testing.T) {
	const bucket Bucket = 3
	r, random := newReplica(t), rand.New(rand.NewPCG(1, 2))
	for round := range uint64(300) {
		b := r.Begin()
		applyEntries(b, b.Mark().Index+1)
		for range 8 {
			number := random.Uint64N(6)
			key := binary.BigEndian.AppendUint64(nil, number)
			switch random.IntN(12) {
			case 0, 1:
				b.Put(bucket, key, bytes.Repeat([]byte{byte(round)}, random.IntN(20)))
			case 2:
				b.Delete(bucket, key)
			}
			want, err := b.Get(bucket, key)
			check(t, err)
			got, err := b.Recall(bucket, number, []byte{})
			check(t, err)
			if !bytes.Equal(got, want) || (got == nil) != (want == nil) {
				t.Fatalf("round %d: key %d is recalled as %x, and holds %x", round, number, got, want)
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
}
