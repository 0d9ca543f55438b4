package api

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/wait"
)

var errOverShare = status.Error(codes.Unavailable, "swapline: this replica has more than its share of watches; resume it")

// balanceWatches moves watch streams off this replica while it has more than its share, until ctx ends.
func (s *server) balanceWatches(ctx context.Context, registry prometheus.Registerer) {
	moves := metric.In(registry).Counter("swapline_watch_streams_balanced_total", "Watch streams that were asked to move, since this replica had more than its share.")
	s.replica.Census().Balance(ctx, func(count int) {
		left := count
		for call, stream := range s.streams.snapshot() {
			if !stream.resumable || !call.MayMove(moveRest) {
				continue
			}
			stream.watches.MoveIfCurrent(errOverShare)
			moves.Inc()
			if left--; left == 0 || !wait.Sleep(ctx, movesOver/time.Duration(count)) {
				return
			}
		}
	})
}
