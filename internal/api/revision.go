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
		when = time.Now().Add(-rpc.StreamOf(ctx).Age() - moment.Ago) // the check of its caller may have taken a while
	}
	if when.After(time.Now()) {
		return found, status.Error(codes.OutOfRange, "swapline: that time is still to come")
	}
	found.Clock = time.Now()
	found.Time, found.Revision, err = s.replica.Times.RevisionAt(ctx, when)
	return found, err
}
