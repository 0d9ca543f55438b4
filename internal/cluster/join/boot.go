package join

import (
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/trouble"
)

// drawBoot numbers one run of the process.
func drawBoot() uint64 {
	if trouble.Has(trouble.SameBoot) {
		return 1
	}
	return datadir.NewID()
}
