package api

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/rpc"
)

func (s adminService) revisionAt(ctx context.Context, moment admin.Moment) (found admin.RevisionSample, err error) {
	when := moment.Time
	if when.IsZero() {
		when = time.Now().Add(-moment.Ago)
	}
	if err := s.replica.Reads().MayObserve(ctx, s.credentialOf(rpc.StreamOf(ctx))); err != nil {
		return found, err
	}
	if when.After(time.Now()) {
		return found, status.Error(codes.OutOfRange, "swapline: that time is still to come")
	}
	found.Time, found.Revision, err = s.replica.Times.RevisionAt(ctx, when)
	return found, err
}
