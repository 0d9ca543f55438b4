package leasing

import (
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/lease"
)

// lateness tells the voters of renewals that are slow, and says how much leases must allow for them.
type lateness struct {
	health *health.Judge
	routes *route.Table
}

// watch reports a renewal that is slow to end, for other reasons than distance.
func (l lateness) watch() (ended func()) {
	return l.health.TimeRenewal(lateRenewal + l.routes.RoundTrip())
}

// slowdown is above 1 only while a holder would do no better at another replica.
func (l lateness) slowdown() int {
	switch voters := l.health.Summary(); {
	case voters.Late[health.LateRenewals] == health.AtMost:
		return lease.MostSlowdown
	case voters.SyncTime >= lateRenewal && l.health.AwaitsDisks(): // a holder that waits for one answer sends nothing more that could be late
		return lease.MostSlowdown
	case voters.LeaderLate:
		return slowdownForLeader
	default:
		return 1
	}
}
