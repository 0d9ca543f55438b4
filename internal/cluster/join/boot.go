package join

import "github.com/swapline/swapline/internal/storage/datadir"

// drawBoot numbers one run of the process. It has a file to itself so that a test
// can build a server that always draws the same, as one reverted with its memory has.
func drawBoot() uint64 { return datadir.NewID() }
