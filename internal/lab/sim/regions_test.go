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
