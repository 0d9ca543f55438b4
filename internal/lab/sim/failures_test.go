//go:build !race

package sim

import "testing"

// In the first seed all disks stall shortly before the leader fails. In the second, files pass the ends of jobs.
func TestAFailedLeaderCostsASecondAndNoWriteItsOutcome(t *testing.T) {
	for _, seed := range []uint64{30932, 30933} {
		if _, err := runSeed(t.Context(), seed, ""); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
