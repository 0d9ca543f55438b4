//go:build crashpoints

package server

import (
	"os"
	"strconv"
)

// smallJobs returns replica.Config's SmallJobs, which only a build for fault tests can set.
func smallJobs() int {
	n, _ := strconv.Atoi(os.Getenv("SMALL_JOBS")) // anything but a number turns them off
	return n
}
