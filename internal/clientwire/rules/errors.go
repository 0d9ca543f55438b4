package rules

import (
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Overloaded compares by message, as etcd's clients do.
func Overloaded(err error) bool {
	return status.Convert(err).Message() == rpctypes.ErrorDesc(rpctypes.ErrGRPCRequestTooManyRequests)
}

// Transient reports whether an error came from a replica or a link, rather than from the request.
// The caller's own context must not have ended.
func Transient(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded:
		return true
	case codes.Internal: // gRPC's words for a stream that was cut short
		message := status.Convert(err).Message()
		return strings.HasPrefix(message, "stream terminated") || strings.Contains(message, "unexpected EOF")
	}
	return Overloaded(err)
}
