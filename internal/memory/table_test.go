package memory

import (
	"math/rand/v2"
	"testing"
)

func TestATableAgreesWithAMap(t *testing.T) {
	for _, keys := range []uint64{3, 1000, 20_000} {
		var table Table[int]
		want := map[uint64]int{}
		random := rand.New(rand.NewPCG(keys, 1))
		for i := range 200_000 {
			key := random.Uint64N(keys)
			table.Prefetch(key)
			got := table.Get(key)
			value, there := want[key]
			if (got != nil) != there || there && *got != value {
				t.Fatalf("step %d: key %d has %v, want %d, %t", i, key, got, value, there)
			}
			if random.IntN(3) == 0 {
				table.Delete(key)
				delete(want, key)
			} else {
				table.Set(key, i)
				want[key] = i
			}
		}
	}
}
