package api

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/swapline/swapline/internal/wait"
)

type servingStatus = grpc_health_v1.HealthCheckResponse_ServingStatus

// lookouts queue the watchers of gRPC's health service by what they were last told. Only the first of
// each queue repeats the check, which takes raft's lock. The next has its turn once that one sees a change, or leaves.
type lookouts map[servingStatus]*semaphore.Weighted

func newLookouts() lookouts {
	l := lookouts{}
	for status := range grpc_health_v1.HealthCheckResponse_ServingStatus_name {
		l[servingStatus(status)] = semaphore.NewWeighted(1)
	}
	return l
}

// awaitChange returns once look gives another status than told.
func (l lookouts) awaitChange(ctx context.Context, told servingStatus, look func() servingStatus) (servingStatus, error) {
	if err := l[told].Acquire(ctx, 1); err != nil {
		return told, err
	}
	defer l[told].Release(1)
	for {
		if now := look(); now != told {
			return now, nil
		}
		if !wait.Beat(ctx, healthPoll) {
			return told, ctx.Err()
		}
	}
}
