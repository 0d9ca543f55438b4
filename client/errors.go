package client

// This file says what an error means for the copy of a call that got it.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
)

const unknownPrefix = "swapline: the write may have been applied: "

// OutcomeUnknown reports whether a write that ended in err may have been applied, or may yet be.
// After any other error it never is.
//
// etcd's client keeps only an error's code and text. So this package gives the code of a refusal to no write of
// which a copy is in doubt. What gRPC makes of the proxy's reply is told from a refusal here.
func OutcomeUnknown(err error) bool {
	if known, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		err = status.Error(known.Code(), known.Error())
	}
	s := status.Convert(err)
	fromGRPC := strings.HasPrefix(s.Message(), "grpc: received") || strings.HasPrefix(s.Message(), "stream terminated")
	return err != nil && (fromGRPC || !clientwire.IsRefusal(s))
}

// refused reports whether the link's replica has said that a call had no effect.
// Release 6 and etcd have only the status to say so with.
func (l *link) refused(err error, trailers metadata.MD) bool {
	if l.marksRefusals {
		return len(trailers[clientwire.RefusedTrailer]) > 0
	}
	// etcd applies the write that finds its store full.
	return !OutcomeUnknown(err) && (l.ofSwapline || !is(err, rpctypes.ErrGRPCNoSpace))
}

// tooLargeToSend reports whether the caller's own limit has kept a request back.
func tooLargeToSend(err error, request proto.Message, options []grpc.CallOption) (tooLarge bool) {
	for _, option := range options { // the last one counts
		if limit, ok := option.(grpc.MaxSendMsgSizeCallOption); ok {
			tooLarge = proto.Size(request) > limit.MaxSendMsgSize
		}
	}
	return tooLarge && strings.HasPrefix(messageOf(err), "trying to send") // or else it has fitted once compressed
}

// unknown ends a write that cannot be settled. Its code is one on which etcd's clients do not send a write again.
func unknown(cause error) error {
	return status.Error(codes.Unavailable, unknownPrefix+status.Convert(cause).Message())
}

// is compares by message, as etcd's clients do.
func is(err error, others ...error) bool {
	return err != nil && slices.ContainsFunc(others, func(other error) bool { return messageOf(err) == messageOf(other) })
}

func messageOf(err error) string { return status.Convert(err).Message() }

func replyMissing(err error) bool { return strings.HasPrefix(messageOf(err), clientwire.AppliedBut) }

// ended returns the error for a call whose context or client has ended, or nil.
func (c *Conn) ended(ctx context.Context) error {
	if c.pool.life.Err() != nil {
		return ErrClosed
	}
	return status.FromContextError(ctx.Err()).Err()
}
