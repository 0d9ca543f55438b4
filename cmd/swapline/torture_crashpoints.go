//go:build crashpoints

package main

import (
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/lab/torture/simulated"
)

// ownDisks returns the disks on which a run puts this program's servers.
func ownDisks(options torture.Options) (torture.Disks, error) {
	return simulated.NewDisks(options.Dir, options.Voters+options.ReadReplicas+options.PartialReplicas)
}
