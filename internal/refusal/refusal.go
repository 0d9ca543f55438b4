// Package refusal has the errors with which any part of a replica turns a client away.
package refusal

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
)

var (
	// ErrDisputed refuses what needs the state, while its hash differs from another voter's.
	ErrDisputed = status.Error(codes.Unavailable, "swapline: this replica's state is in dispute")
	// ErrOutdated refuses clients until the cluster has a version that this build can serve.
	ErrOutdated = status.Errorf(codes.Unavailable, "swapline: the data is of an earlier release, and no leader has raised the cluster's version to %d yet", compat.Oldest)
	// ErrPartial refuses a call that is about a whole file.
	ErrPartial = status.Error(codes.FailedPrecondition,
		"swapline: this replica holds only the keys under --follow-prefix; ask a voter, or a read replica without that flag")
)

// AsStatus reports a failure of this replica, such as an expired pin, as
// Unavailable: another replica or another try may succeed. It never invents
// Canceled or DeadlineExceeded, on which etcd's client sends even a write again.
func AsStatus(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	return status.Error(codes.Unavailable, "swapline: "+err.Error())
}
