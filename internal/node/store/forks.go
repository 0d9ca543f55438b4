package store

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/metric"
)

// forks tells the operator that this replica has met another history.
type forks struct {
	seen      atomic.Bool
	reminders rate.Sometimes
}

func (f *forks) start(metrics prometheus.Registerer) {
	f.reminders.Interval = forkReminder
	metric.In(metrics).GaugeFunc("swapline_fork_seen", "1 if this replica has met one with another history since it started, and has kept to its own.",
		func() float64 { return metric.Flag(f.seen.Load()) })
}

// ReportFork says that this disk goes on although another replica has another history. The attributes are slog's.
func (s *Store) ReportFork(other string, attributes ...any) {
	s.forks.seen.Store(true)
	s.forks.reminders.Do(func() {
		s.logger.With("other", other).Error("another replica has another history, so a voter was rolled back: "+
			"this replica keeps to its own, which may lack acknowledged writes that the other's disk holds", attributes...)
	})
}
