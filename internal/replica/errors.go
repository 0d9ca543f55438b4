package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrDisputed refuses what needs the state, while that is in dispute.
var ErrDisputed = status.Error(codes.Unavailable, "swapline: this replica's state is in dispute")

var (
	errNoVote   = status.Error(codes.Unavailable, "swapline: this replica does not vote yet")
	errRelayed  = status.Error(codes.Unavailable, "swapline: this replica reaches the leader only through a peer")
	errNoBackup = status.Error(codes.Unavailable,
		"swapline: this replica cannot prove that its state is current: back up another, or stop this one and copy its storage file")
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
