package leader

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
)

const (
	// One way to the leader has this long before a relay is tried too, if replicas are close and disks are quick.
	// A read round then has the time for one relay, and a lease of 3 s for two.
	leastReadRelayDelay    = 100 * time.Millisecond
	leastRenewalRelayDelay = 300 * time.Millisecond
	// congestedRelayDelay replaces both while most voters are late, since a second call would only add to the load.
	congestedRelayDelay = 2 * time.Second
	// relayInterval is how often a read replica that renews leases chooses its own relay again.
	relayInterval = time.Second
	// syncsInACommit allows for the sync that is running, the commit's own, and one to spare.
	syncsInACommit = 3
	// tripsWithMove allows a read replica a commit, and a move to another upstream in the middle of it.
	tripsWithMove = 6
)

// CommitTime returns how long the disks and the round trips make any commit take from here.
func (c *Caller) CommitTime() time.Duration {
	trips := 2 * c.opts.Routes.RoundTrip()
	if c.opts.ReadReplica {
		trips = tripsWithMove * c.opts.FeedRoundTrip()
	}
	return trips + syncsInACommit*c.opts.Health.SyncTime()
}

// WriteTime returns how long they make a write take on average, which meets half of a running sync.
// Unlike CommitTime it allows for nothing more, since a flood may make writes take a multiple of it.
func (c *Caller) WriteTime() time.Duration {
	return 2*c.opts.Routes.RoundTrip() + c.opts.Health.SyncTime()*3/2
}

func (c *Caller) readRelayDelay() time.Duration {
	return c.relayDelay(leastReadRelayDelay, health.LateRounds)
}

func (c *Caller) renewalRelayDelay() time.Duration {
	return c.relayDelay(leastRenewalRelayDelay, health.LateRenewals) + syncsInACommit*c.opts.Health.SyncTime()
}

func (c *Caller) relayDelay(least time.Duration, late health.Delay) time.Duration {
	if c.opts.Health.Late(late) == health.AtMost {
		least = congestedRelayDelay
	}
	return max(least, c.opts.Routes.RoundTrip()*5/4)
}
