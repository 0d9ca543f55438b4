package replica

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
)

// clusterLoad implements [admit.Cluster], with the reports that replicas exchange.
type clusterLoad struct {
	health    *health.Judge
	routes    *route.Table
	heartbeat time.Duration
}

func (c clusterLoad) Congested() bool { return c.health.Late(health.LateRounds) == health.AtMost }

func (c clusterLoad) Leader() (id uint64, inTouch bool) {
	way, _ := c.routes.Get()
	return way.Leader, c.health.InTouch()
}

func (c clusterLoad) Heartbeat() time.Duration { return c.heartbeat }
func (c clusterLoad) ReportLateRounds()        { c.health.NoteLate(health.LateRounds) }
func (c clusterLoad) ReportLateRenewals()      { c.health.NoteLate(health.LateRenewals) }
