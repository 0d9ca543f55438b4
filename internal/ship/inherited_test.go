package ship

import (
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/node/archive"
)

// Promises: restore-14.
func TestTheLagCountsNoFileThatRelease6MayHaveShippedWithOtherKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		older := []string{s.changes(), s.base(), s.changes()}
		needed := []string{s.base(), s.changes()}
		s.bucket.names = slices.Concat(older, needed)
		s.bucket.refuse(archive.SecondCopy(needed[0]))
		stop := s.start()
		idle(time.Minute, s)
		stop()
		s.start() // which must not take the first one's word
		latest := s.changes()
		time.Sleep(10 * time.Second)
		if !math.IsInf(s.Lag(), 1) || !slices.Contains(s.bucket.files(), latest) {
			t.Fatalf("with no base under today's keys, the lag is %v, and the bucket has %q", s.Lag(), s.bucket.files())
		}

		s.bucket.refuse("")
		idle(time.Minute, s)
		s.wantShipping(true)
		for _, name := range slices.Concat(older, needed) {
			if again := slices.Contains(s.bucket.files(), archive.SecondCopy(name)); again != slices.Contains(needed, name) {
				t.Errorf("%s has a second copy: %v", name, again)
			}
		}

		s.base()
		s.must(errors.Join(os.Remove(s.path(needed[0])), os.Remove(s.path(needed[1]))))
		idle(2*s.Retention, s)
		if slices.Contains(s.bucket.files(), archive.SecondCopy(needed[0])) {
			t.Error("a second copy has outlasted its file")
		}
	})
}
