//go:build crashpoints

package server

import (
	"os"
	"strconv"
	"time"

	"github.com/swapline/swapline/internal/replica"
)

// tuneForTests sets what only a build for fault tests can. A variable that does not parse leaves its setting off.
func tuneForTests(c *replica.Config) {
	c.SmallJobs, _ = strconv.Atoi(os.Getenv("SMALL_JOBS"))
	c.MostUnapplied, _ = strconv.ParseUint(os.Getenv("MOST_UNAPPLIED"), 10, 64)
	c.PretendHeavy, _ = strconv.ParseBool(os.Getenv("PRETEND_HEAVY"))
	if pause, _ := time.ParseDuration(os.Getenv("APPLY_PAUSE")); pause > 0 {
		c.AfterApply = func() { time.Sleep(pause) }
	}
}
