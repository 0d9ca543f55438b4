package replica

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errNoVote   = status.Error(codes.Unavailable, "swapline: this replica does not vote yet")
	errNoBackup = status.Error(codes.Unavailable,
		"swapline: this replica cannot prove that its state is current: back up another, or stop this one and copy its storage file")
	// errUnknown is the answer to a write that may or may not take effect. Its
	// code is one on which no client sends the write again.
	errUnknown = rpctypes.ErrGRPCTimeout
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

// interrupted reports whether a peer gave up on a call, rather than answering it.
func interrupted(err error) bool {
	code := status.Code(err)
	return code == codes.Canceled || code == codes.DeadlineExceeded || code == codes.Unknown
}
