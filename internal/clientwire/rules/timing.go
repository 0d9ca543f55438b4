// Package rules holds the times, budgets and judgements by which package client acts.
// The benchmark's lean copy of that client takes them from here too, so the two cannot drift apart in them.
package rules

import (
	"math/rand/v2"
	"time"
)

// Leaving a silent replica takes SuspectAfter and ProbeTicks, which is 0.7 s. Distance adds two round trips.
const (
	// SuspectAfter is how long a replica may be silent while it owes an answer, before it is probed.
	SuspectAfter = 200 * time.Millisecond
	// A probe's time is counted in ticks, so that a pause of this process counts as one at most.
	ProbeTick = 100 * time.Millisecond
	// After SpareTicks without an answer another replica is dialled, so that it is ready after ProbeTicks.
	SpareTicks, ProbeTicks = 2, 5
	// LongestRoundTrip bounds what a link takes for its distance.
	LongestRoundTrip = 500 * time.Millisecond
	// LongestLag bounds what a client takes for the lag of a congested network. It waits six times that before a move.
	LongestLag = 2500 * time.Millisecond
	// LeastWait is how long a caller must have waited for a write or a key, for its giving up to count against a replica.
	LeastWait = 100 * time.Millisecond
	// DefaultIdleProbe makes 90,000 idle clients cost the servers 6,000 small messages a second.
	DefaultIdleProbe = 15 * time.Second
	// A stream is busy, and is missed as soon as an answer would be, once so many messages
	// have each followed the last within SuspectAfter.
	BusyStreak = 8
)

const (
	// DialStagger passes before a second endpoint is dialled beside the first. It doubles with each further one.
	// All of a failed replica's clients dial at once, so a shorter one would multiply the handshakes that they wait for.
	DialStagger = 400 * time.Millisecond
	// DialLimit outlasts the queue of handshakes at a replica that a whole fleet has just come to.
	DialLimit = 10 * time.Second
	// LongestRedial is under the 4 s that leases get after an outage.
	FirstRedial, LongestRedial = 100 * time.Millisecond, 3 * time.Second
	// CongestedRedial lies between the rounds of dials of a client that has a link, while all replicas lag.
	CongestedRedial = 15 * time.Second
	// LookUpPatience is how long a round of dials waits for the addresses of the given names.
	LookUpPatience = 200 * time.Millisecond
	// ShunTime is how long an endpoint that has failed is dialled last.
	ShunTime = 30 * time.Second
	// SpareLife closes a second connection that nothing has used. It may be keeping another client's first one out.
	SpareLife = 10 * time.Second
	// DiscoverEvery is the mean time between two looks for a better replica.
	DiscoverEvery = 2 * time.Minute
	// QuietSpread spreads the return of watchers that have had no event lately, when their replica goes.
	QuietSpread = 500 * time.Millisecond
)

const (
	// A read goes to a second replica too after hedgeRead, or after hedgeAndDial if that takes a new connection.
	hedgeRead, hedgeAndDial = 50 * time.Millisecond, 250 * time.Millisecond
	// hedgeWrite outlasts an election. It is for a replica that answers probes and is cut off from the others.
	hedgeWrite = 500 * time.Millisecond
	// A hedge that needs a dial waits up to dialSpread longer. A slow disk or network holds up a whole fleet, whose
	// dials would all come at once and slow it further. A client with many calls soon draws a short wait.
	dialSpread = 1500 * time.Millisecond
	// A client that probes at least every eagerProbe is one of a few, and so needs no spread.
	eagerProbe = time.Second
	// One call in extraCost may be hedged, and as many sent again after a refusal for overload. The others are the bursts.
	extraCost, MostHedges, MostRetries = 10, 10, 100
	// FirstRetry and LongestRetry bound the pause after a call or a stream has failed.
	FirstRetry, LongestRetry = 20 * time.Millisecond, time.Second
	// A refusal for overload takes longer pauses, which make four tries in 5 s where those would make twelve.
	firstOverload, longestOverload = 500 * time.Millisecond, 4 * time.Second
	// LeaderPatience is how long a caller who requires a leader waits while one replica after another has none.
	LeaderPatience = 3 * time.Second
	// AnchorLife is well within the 90 s for which the busiest cluster takes an anchor. See package clientwire.
	AnchorLife = 30 * time.Second
	// NoAnchorLife is how soon a cluster that takes no IDs is asked again.
	NoAnchorLife = time.Second
	// TokenPatience is how long a stream that has a good token waits for a newer one, and TokenLimit ends the asking.
	TokenPatience, TokenLimit = 200 * time.Millisecond, 30 * time.Second
	// progressEvery is the shortest time between a watch stream's own requests for progress.
	progressEvery = time.Second
)

const (
	// DefaultRefresh is how often a mirror proves itself current.
	DefaultRefresh = 30 * time.Second
	// ProgressPause lies between the requests for progress of a caller who waits. A replica that is behind ignores one.
	ProgressPause = 100 * time.Millisecond
)

// MostStrikes failures in a row make the client look for another replica. One can be an election's.
const MostStrikes = 2

// MostRefusals end a round of dials, if the client has a connection already. The replicas may all be full.
const MostRefusals = 2

// MostStreams leaves room for calls and probes among the 16,384 streams that a replica takes on one connection.
const MostStreams = 15_000

// Fixed windows spare the ping with which gRPC follows each reply. A stream that is read slowly holds
// its whole window in memory. This one carries 4 Gbit/s at 2 ms, and a larger message is not held to it.
const StreamWindow, ConnectionWindow = 1 << 20, 16 << 20

// ProgressInterval is how often a watch stream asks for progress. The answer spares an idle connection its probe.
func ProgressInterval(idleProbe time.Duration) time.Duration {
	return max(idleProbe*9/10, progressEvery)
}

// HedgeDelay is how long a write, or a read of one key, waits before it is also sent to a second replica.
func HedgeDelay(isWrite, hasSpare bool, idleProbe time.Duration) time.Duration {
	delay := hedgeAndDial
	if isWrite {
		delay = hedgeWrite
	} else if hasSpare {
		delay = hedgeRead
	}
	if !hasSpare && idleProbe > eagerProbe {
		delay += rand.N(dialSpread)
	}
	return delay
}

// UploadTime is the silence that a request of so many bytes may cause, once it has failed so often.
// It doubles with each failure, up to the time that the request takes at 64 kbit/s.
func UploadTime(bytes, failures int) time.Duration {
	return min(time.Duration(bytes)*time.Second/8000, FirstRedial<<min(failures+1, 12))
}

// ShunnedSince takes the time at which an endpoint last failed, and is zero unless that was lately.
func ShunnedSince(failed time.Time) time.Time {
	if time.Since(failed) > ShunTime {
		return time.Time{}
	}
	return failed
}

// RetryPause is the wait after so many failures of a call or a stream, the last with that error.
func RetryPause(why error, failures int) time.Duration {
	if Overloaded(why) {
		return BackOff(failures, firstOverload, longestOverload)
	}
	return BackOff(failures, FirstRetry, LongestRetry)
}

// BackOff returns the pause after so many failures in a row.
// It doubles up to longest, and is spread over its upper half.
func BackOff(failures int, first, longest time.Duration) time.Duration {
	if failures <= 0 {
		return 0
	}
	pause := min(first<<min(failures-1, 16), longest)
	return pause/2 + rand.N(pause/2)
}

// Spread returns a time around a mean, so that the clients of a fleet drift apart.
func Spread(mean time.Duration) time.Duration { return mean*3/4 + rand.N(mean/2+1) }
