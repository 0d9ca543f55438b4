package config

import (
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// Leases says what happens when a fleet stops renewing.
type Leases struct {
	LeaseHold time.Duration `placeholder:"DURATION" help:"When most machines that were renewing leases, and at least 100, fall silent together, let no lease expire for this long. The leader's setting counts (default: never)."`
}

func (l Leases) checkLeaseHold() error {
	if err := state.CheckHold(l.LeaseHold); l.LeaseHold != 0 && err != nil {
		return fmt.Errorf("--lease-hold: %w", err)
	}
	return nil
}
