package client

import (
	"math/rand/v2"
	"time"
)

// Leaving a silent replica takes suspectAfter and probeTicks, which is 0.7 s. Distance adds two round trips.
const (
	// suspectAfter is how long a replica may be silent while it owes an answer, before it is probed.
	suspectAfter = 200 * time.Millisecond
	// A probe's time is counted in ticks, so that a pause of this process counts as one at most.
	probeTick = 100 * time.Millisecond
	// After spareTicks without an answer another replica is dialled, so that it is ready after probeTicks.
	spareTicks, probeTicks = 2, 5
	// longestRoundTrip bounds what a link takes for its distance.
	longestRoundTrip = 500 * time.Millisecond
	// defaultIdleProbe makes 90,000 idle clients cost the servers 6,000 small messages a second.
	defaultIdleProbe = 15 * time.Second
	// A stream is busy, and is missed as soon as an answer would be, once so many messages
	// have each followed the last within suspectAfter.
	busyStreak = 8
)

const (
	// dialStagger passes before a second endpoint is dialled beside the first. It doubles with each further one.
	dialStagger = 150 * time.Millisecond
	// dialLimit outlasts the queue of handshakes at a replica that a whole fleet has just come to.
	dialLimit = 10 * time.Second
	// longestRedial is under the 4 s that leases get after an outage.
	firstRedial, longestRedial = 100 * time.Millisecond, 3 * time.Second
	// shunTime is how long an endpoint that has failed is dialled last.
	shunTime = 30 * time.Second
	// spareLife closes a second connection that nothing has used.
	spareLife = time.Minute
	// discoverEvery is the mean time between two looks for a better replica.
	discoverEvery = 2 * time.Minute
	// quietSpread spreads the return of watchers that have had no event lately, when their replica goes.
	quietSpread = 500 * time.Millisecond
)

const (
	// A read goes to a second replica too after hedgeRead, or after hedgeAndDial if that takes a new connection.
	hedgeRead, hedgeAndDial = 50 * time.Millisecond, 250 * time.Millisecond
	// hedgeWrite outlasts an election. It is for a replica that answers probes and is cut off from the others.
	hedgeWrite = 500 * time.Millisecond
	// One call in extraCost may be hedged, and as many sent again after a refusal for overload. The others are the bursts.
	extraCost, mostHedges, mostRetries = 10, 10, 100
	// firstRetry and longestRetry bound the pause after a call or a stream has failed.
	firstRetry, longestRetry = 20 * time.Millisecond, time.Second
	// A refusal for overload takes longer pauses, which make four tries in 5 s where those would make twelve.
	firstOverload, longestOverload = 500 * time.Millisecond, 4 * time.Second
	// leaderPatience is how long a caller who requires a leader waits while one replica after another has none.
	leaderPatience = 3 * time.Second
	// anchorLife is well within the 90 s for which the busiest cluster takes an anchor. See package clientwire.
	anchorLife = 30 * time.Second
	// noAnchorLife is how soon a cluster that takes no IDs is asked again.
	noAnchorLife = time.Second
	// progressEvery is the shortest time between a watch stream's own requests for progress.
	progressEvery = time.Second
)

// backOff returns the pause after so many failures in a row.
// It doubles up to longest, and is spread over its upper half.
func backOff(failures int, first, longest time.Duration) time.Duration {
	if failures <= 0 {
		return 0
	}
	pause := min(first<<min(failures-1, 16), longest)
	return pause/2 + rand.N(pause/2)
}

// spread returns a time around a mean, so that the clients of a fleet drift apart.
func spread(mean time.Duration) time.Duration { return mean*3/4 + rand.N(mean/2+1) }
