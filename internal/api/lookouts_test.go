package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestWatchersOfHealthShareOneCheckAndAllHearOfAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watchers, polls = 1000, 10
		const serving, notServing = grpc_health_v1.HealthCheckResponse_SERVING, grpc_health_v1.HealthCheckResponse_NOT_SERVING
		var current, looks, changes atomic.Int32
		current.Store(int32(serving))
		queues := newLookouts()
		watch := func(ctx context.Context, told servingStatus) {
			_, err := queues.awaitChange(ctx, told, func() servingStatus {
				looks.Add(1)
				return servingStatus(current.Load())
			})
			if err == nil {
				changes.Add(1)
			}
		}
		pass := func(d time.Duration) {
			time.Sleep(d)
			synctest.Wait()
		}
		first, leave := context.WithCancel(t.Context())
		go watch(first, serving)
		pass(0)
		for range watchers {
			go watch(t.Context(), serving)
		}
		go watch(t.Context(), notServing)
		pass(0)
		storetest.Equal(t, "changes, for the one that saw a lapse which the others missed", changes.Swap(0), 1)

		looks.Store(0)
		pass(polls * healthPoll)
		storetest.Equal(t, "checks", looks.Load(), polls)

		leave()
		pass(0)
		current.Store(int32(notServing))
		pass(healthPoll)
		storetest.Equal(t, "changes, after the first has left", changes.Load(), watchers)
	})
}
