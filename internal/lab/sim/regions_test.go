//go:build !race

package sim

import (
	"fmt"
	"testing"
)

// Promises: region-1, region-2.
func TestRegionSeeds(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			if _, err := runSeed(t.Context(), seed+1, regionsName); err != nil {
				t.Error(err)
			}
		})
	}
}

// Promises: replace-2, region-2.
func TestSeedsWithHeirs(t *testing.T) {
	for faults, seed := range map[string]uint64{regionsName: 4, restoreBesideHeirs.Name: 2} {
		t.Run(faults, func(t *testing.T) {
			t.Parallel()
			if _, err := runSeed(t.Context(), seed, faults); err != nil {
				t.Error(err)
			}
		})
	}
}
