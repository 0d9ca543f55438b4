// Package upkeep is what a cluster does for itself in the background. Each type
// has one job, and acts through the log, so that all replicas see the same result.
package upkeep

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// Replica is what upkeep needs of the replica that it runs on.
type Replica struct {
	Store *store.Store
	// Leading reports whether the replica leads its cluster just now.
	Leading func() bool
	// Commit puts a command through the log.
	Commit  func(context.Context, state.Command) state.Result
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}
