package difference

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestBoundRunsGiveTheValueBackAndLeaveItsShare(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		earlier := text(r, r.IntN(5000), []int{1, 2, 26}[r.IntN(3)])
		value := edited(r, earlier, r.IntN(8))
		runs := Common(nil, earlier, value).Bound(len(value))
		encoded := runs.Append(nil, value)
		if got, err := Expand(nil, earlier, encoded); err != nil || !bytes.Equal(got, value) {
			t.Fatalf("%q gives %q, %v", value, got, err)
		}
		if !runs.Bounded(len(value)) || len(encoded) < len(value)/MostRatio {
			t.Fatalf("%d bytes stand for %d", len(encoded), len(value))
		}
	}
}
