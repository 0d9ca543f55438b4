package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/serve/read"
)

// ErrOutdated refuses clients until the cluster has a version that this build can serve.
var ErrOutdated = status.Errorf(codes.Unavailable, "swapline: the data is of an earlier release, and no leader has raised the cluster's version to %d yet", compat.Oldest)

// Outdated reports whether clients are to get ErrOutdated. A blank file says nothing of the cluster's version.
func (r *Replica) Outdated() bool {
	return r.store.Version() < compat.Oldest && r.store.Identity().Cluster != 0 && r.store.Applier.Applied() > 0
}

// Current returns why this replica cannot answer such a read from its own file, if it cannot.
func (r *Replica) Current(consistency read.Consistency) error {
	if r.Outdated() {
		return ErrOutdated
	}
	return r.reads.Current(consistency)
}
