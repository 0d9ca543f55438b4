package replica

import (
	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
)

// newJudge returns the judge of a replica's health, which the source of its entries reviews.
func newJudge(c Config, disk *store.Store, routes *route.Table) *health.Judge {
	interval := c.HeartbeatInterval
	if c.readReplica {
		interval = follow.ReviewInterval
	}
	return health.New(health.Options{
		Work: func() health.Work {
			return health.Work{
				Flusher: disk.Backend.FlusherProgress(), Cold: disk.Backend.DiskBound(),
				Committed: disk.Log.HardState().GetCommit(), Applied: disk.Applier.Applied(),
			}
		},
		Leader: func() uint64 {
			way, _ := routes.Get()
			return way.Leader
		},
		Place: c.Place, Interval: interval, Logger: c.Logger, Metrics: c.Metrics,
	})
}
