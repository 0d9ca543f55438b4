package backend

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestAGlanceReadsWhatItsViewDoesInAnyOrder(t *testing.T) {
	const bucket, keys = Records + 1, 200
	r, random := newReplica(t), rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return fmt.Append(nil, random.IntN(keys)) }
	var g Glance
	for round := range 40 {
		b := r.Begin()
		for range 20 {
			b.Put(bucket, key(), fmt.Append(nil, round))
			b.Put(Settings, key()[:1], fmt.Append(nil, round))
		}
		b.Delete(bucket, key())
		if b.Publish(); round%3 == 0 {
			r.flush()
		}
		view, named := r.Pin(), make([][]byte, 50)
		g.Begin(view, bucket, len(named), func(i int) []byte { named[i] = key(); return named[i] })
		for _, k := range named {
			from := bucket
			switch random.IntN(20) {
			case 0:
				k = key()
			case 1, 2:
				from, k = Settings, k[:1]
			}
			want, err := view.Get(from, k)
			check(t, err)
			if got, err := g.Get(from, k); err == nil && (!bytes.Equal(got, want) || (got == nil) != (want == nil)) {
				t.Fatalf("%s in bucket %d is %q, and not %q", k, from, got, want)
			}
		}
		g.End()
		view.Release()
	}
}
