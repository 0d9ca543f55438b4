package client

// This file says what an error means for the copy of a call that got it.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

const unknownPrefix = "swapline: the write may have been applied: "

// errNeverSent is what etcd's client, and so a replica that speaks to it, says of a call that had no effect.
var errNeverSent = status.Error(codes.Unavailable, "there is no connection available")

// OutcomeUnknown reports whether a write that ended in err may have been applied, or may yet be.
// After any other error it never is.
func OutcomeUnknown(err error) bool {
	if known, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		err = status.Error(known.Code(), known.Error())
	}
	switch status.Code(err) {
	case codes.Unavailable:
		return !is(err, errNeverSent, rpctypes.ErrGRPCNoLeader)
	case codes.Canceled, codes.DeadlineExceeded, codes.Internal, codes.Unknown, codes.DataLoss:
		return true
	}
	return false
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

// A leaderSearch gives up for a caller who requires a leader.
type leaderSearch struct{ began time.Time }

func (s *leaderSearch) hopeless(ctx context.Context, err error) bool {
	if !is(err, rpctypes.ErrGRPCNoLeader) || !hasHeader(ctx, rpctypes.MetadataRequireLeaderKey) {
		return false
	}
	if s.began.IsZero() {
		s.began = time.Now()
	}
	return time.Since(s.began) > rules.LeaderPatience
}
