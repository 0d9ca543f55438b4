//go:build !race

package sim

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// A seed fixes the faults but not the order of goroutines, so these do not fail every time.
func TestAFailedLeaderCostsASecondAndNoWriteItsOutcome(t *testing.T) {
	for _, seed := range []uint64{30932, 30933} {
		_, err := runSeed(t.Context(), seed, "")
		knownbug.FailsAtTimes(t, err)
	}
}
