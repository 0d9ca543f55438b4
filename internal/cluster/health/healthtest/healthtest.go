// Package healthtest gives tests of the packages above health a judge.
package healthtest

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health"
)

// Judge returns a silent judge of an idle replica, whose verdicts outlast any test.
func Judge(leader func() uint64) *health.Judge {
	return health.New(health.Options{
		Work: func() health.Work { return health.Work{} }, Interval: time.Hour, Leader: leader,
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
}
