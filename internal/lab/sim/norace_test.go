//go:build !race

package sim

import "testing"

const fixedSeeds = "1-6"

func TestStoriesThatFoundBugs(t *testing.T) {
	for name, story := range map[string]struct {
		seed   uint64
		faults string
	}{
		"two restores after a move":             {3, "move-all,move,restore"},
		"all voters updated":                    {10, "move-all,move,restore"},
		"a reverted voter at a full restart":    {1, "revert-at-restart"},
		"a reverted voter and a deposed leader": {2, "revert-beside-deposed"},
		"several reverted voters":               {1, "revert-several"},
		"voters reverted with their memory":     {1, "revert-with-memory"},
		"a read replica across a rollback":      {6, "revert-all-voters"},
		"a read of a client that was sent away": {2, "partition"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := runSeed(t.Context(), story.seed, story.faults); err != nil {
				t.Error(err)
			}
		})
	}
}
