package backend

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// Each edition is checked while later ones, kept and abandoned, are being written.
func TestAnEditionOfAnOverlayNeverChanges(t *testing.T) {
	const bucket = Records + 1
	var (
		random  = rand.New(rand.NewPCG(1, 2))
		kept    = noChanges
		model   = map[string]change{}
		readers sync.WaitGroup
	)
	keyOf := func(i int) []byte { return fmt.Appendf(nil, "%04d", i) }
	check := func(o *overlay, model map[string]change, probe int) {
		var want []change
		for _, key := range slices.Sorted(maps.Keys(model)) {
			want = append(want, model[key])
		}
		if got := slices.Collect(o.all(bucket)); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("edition %d lists %d changes, which are not its own %d", o.edition, len(got), len(want))
		}
		for i := probe; i < probe+30; i++ {
			key := keyOf(i)
			if got, _ := o.get(bucket, key, hashKey(key)); fmt.Sprint(got) != fmt.Sprint(model[string(key)]) {
				t.Errorf("edition %d has %v for %s, want %v", o.edition, got, key, model[string(key)])
			}
			var next change
			if at := slices.IndexFunc(want, func(c change) bool { return string(c.key) > string(key) }); at >= 0 {
				next = want[at]
			}
			if got := o.seek(bucket, append(slices.Clip(key), 0)); string(got.key) != string(next.key) {
				t.Errorf("edition %d has %s after %s, want %s", o.edition, got.key, key, next.key)
			}
		}
	}
	for edition := range 200 {
		fork, changed, at := kept.fork(), maps.Clone(model), 0
		for i := range random.IntN(20) {
			if at += random.IntN(3); random.IntN(3) == 0 {
				at = random.IntN(1000)
			}
			c := put(keyOf(at), fmt.Append(nil, edition, i))
			c.gained = int8(random.IntN(3) - 1)
			fork.set(bucket, c)
			c.gained += changed[string(c.key)].gained
			changed[string(c.key)] = c
		}
		if random.IntN(4) > 0 {
			kept, model = fork, changed
		}
		o, m, probe := kept, model, random.IntN(1000)
		readers.Go(func() { check(o, m, probe) })
		if edition%20 == 0 {
			defer check(o, m, probe)
		}
	}
	readers.Wait()
}
