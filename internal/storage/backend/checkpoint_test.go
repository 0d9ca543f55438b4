package backend

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Promises: swap-6.
func TestCheckpointLastsWhileItIsReadAndGoesOnFromAnyPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = time.Second
		r := newReplica(t, func(l *limits) { l.pinTime = limit })
		r.applyTo(100)
		c, err := r.Checkpoint(t.Context())
		check(t, err)
		defer c.Release()
		r.applyTo(200)
		r.flush()
		offsets := func(from int64) (all []int64, err error) {
			err = c.Pieces(t.Context(), from, func(offset int64, _ []byte) error { all = append(all, offset); return nil })
			return all, err
		}
		whole, err := offsets(0)
		check(t, err)
		for began := time.Now(); time.Since(began) < 2*limit; time.Sleep(limit / 50) {
			rest, err := offsets(whole[1])
			if check(t, err); !slices.Equal(rest, whole[1:]) {
				t.Fatalf("the pieces were at %v, and the rest of them at %v", whole, rest)
			}
		}
		time.Sleep(2 * limit)
		_, err = offsets(0)
		expectError(t, "an idle checkpoint", err, ErrPinExpired)
	})
}
