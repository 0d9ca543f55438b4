package config

import (
	"errors"
	"fmt"

	"github.com/swapline/swapline/internal/state"
)

// Requests says what this replica's clients may send.
type Requests struct {
	MaxRequestBytes int `default:"1572864" help:"The largest write, up to 10 MiB."`
	MaxTxnOps       int `default:"128" help:"The most comparisons, and the most operations in each branch, of a transaction. Up to 32768."`
}

// Limits returns the settings as the API takes them.
func (r Requests) Limits() state.Limits {
	return state.Limits{TxnOps: r.MaxTxnOps, RequestBytes: r.MaxRequestBytes}
}

func (r Requests) checkLimits() error {
	within := func(flag string, value, most int) error {
		if value < 1 || value > most {
			return fmt.Errorf("--%s is %d: make it from 1 to %d", flag, value, most)
		}
		return nil
	}
	return errors.Join(within("max-request-bytes", r.MaxRequestBytes, state.HighestLimits.RequestBytes), within("max-txn-ops", r.MaxTxnOps, state.HighestLimits.TxnOps))
}
