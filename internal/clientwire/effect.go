package clientwire

import (
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// RefusedTrailer marks a refusal that had no effect. gRPC and proxies make errors of their own, with the same
	// codes, so any other outcome is unknown.
	RefusedTrailer = "swapline-refused"
	// MarksHeader is on the reply to the health check of a replica that sends that mark. Release 6 does not.
	MarksHeader = "swapline-marks"
)

// neverSent is what etcd's client, and so a replica that speaks to it, says of a call that had no effect.
const neverSent = "there is no connection available"

// MarkRefusal returns the trailers with which a replica ends a call that has failed.
func MarkRefusal(outcome *status.Status) metadata.MD {
	if !IsRefusal(outcome) {
		return nil
	}
	return metadata.MD{RefusedTrailer: {"1"}}
}

// IsRefusal reports whether a status is one that a replica gives only to a call that has had no effect.
func IsRefusal(s *status.Status) bool {
	switch s.Code() {
	case codes.Unavailable:
		return s.Message() == neverSent || s.Message() == rpctypes.ErrorDesc(rpctypes.ErrGRPCNoLeader)
	case codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.PermissionDenied, codes.Unauthenticated,
		codes.FailedPrecondition, codes.Aborted, codes.OutOfRange, codes.Unimplemented, codes.ResourceExhausted:
		return !strings.HasPrefix(s.Message(), AppliedBut) // release 5 gave that one of these codes
	}
	return false
}
