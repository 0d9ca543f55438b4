package api

import "time"

// For api.go.
const (
	// drainTimeout bounds the wait for calls in flight when the server stops.
	drainTimeout = 5 * time.Second
	// lastReportTimeout then bounds the report of the tokens that they showed.
	lastReportTimeout = 500 * time.Millisecond
	// streamGrace is how long streams that never end by themselves go on after a stop has begun.
	streamGrace = 200 * time.Millisecond
	// firstAnswerGrace is how long after its opening a stream of keep-alives that has had no answer outlasts a drain or a stop.
	firstAnswerGrace = 2 * time.Second
)

// For auth.go.
const (
	// DefaultTokenTTL is how long a token may be idle.
	DefaultTokenTTL = time.Hour
)

// For balance.go.
const (
	// moveRest is how long a stream that has come back is left where it is.
	moveRest = time.Hour
	// movesOver spreads one round's moves, so that their clients do not come back at once.
	movesOver = 900 * time.Millisecond
)

// For drain.go.
const (
	// MaxDrainTime bounds the time over which clients are moved.
	MaxDrainTime = time.Hour
	// drainPoll is how often a drain looks at what is left to do.
	drainPoll = 50 * time.Millisecond
)

// For health.go.
const (
	// healthPoll is how often a watched health check is repeated.
	healthPoll = time.Second
)

// For keepalive.go.
const (
	// renewalPause is the time between two tries of one keep-alive.
	renewalPause = 100 * time.Millisecond
	// leastRenewalTime is how long a keep-alive is tried before its stream ends, though the replica seems cut off.
	// Only etcd's Go client is told sooner. It hides the error, and pauses for half a second before it moves.
	leastRenewalTime = time.Second
	// absentAfter puts the end of that pause in the middle of the time for which such a holder is sent away.
	absentAfter = 325 * time.Millisecond
)

// For contend.go and locks.go.
const (
	// contenderWriteTimeout bounds putting a contender's key, and taking it back.
	contenderWriteTimeout = 5 * time.Second
	// lagPoll is how often a waiter asks if its replica lags. Several fit into the time for which a turn is kept.
	lagPoll = 2 * time.Second
	// contenderJobsLimit is longer than any write waits for jobs.
	contenderJobsLimit = time.Hour
)

// For usage.go.
const (
	// usageSample is how long one answer counts traffic for.
	usageSample = time.Second
)

// For follow.go and retry.go.
const (
	// readyPoll is how often a call that waits for a starting replica, a leader or room looks again.
	readyPoll = 100 * time.Millisecond
	// So many read rounds outlast an election. They are counted and not timed,
	// so that a pause of this process uses up only one.
	insistTries = 10
)

// The policies for retry.
var (
	// untilReady goes on for as long as the caller waits.
	untilReady = retryPolicy{pause: readyPoll}
	// untilJobEnds is for a list of quotas, which cannot be made in the middle of a long write.
	untilJobEnds = retryPolicy{pause: 20 * time.Millisecond}
	// untilTokenKnown is for a write that waits for a starting replica to learn its token's age. Its limit is under
	// most clients' deadlines, so that they hear of a refusal, and are not left with an unknown outcome.
	untilTokenKnown = retryPolicy{pause: readyPoll, limit: 4 * time.Second}
	// pastAnElection is for a read that clients do not send again.
	pastAnElection = retryPolicy{pause: 20 * time.Millisecond, tries: insistTries}
	// untilWithdrawn outlasts its caller, so it slows down during an outage.
	untilWithdrawn = retryPolicy{pause: readyPoll, longestPause: time.Second}
)

// For refusedread.go.
const (
	// A second read round that starts by secondRoundBy has its outcome by secondRoundEnd, which is within the 500 ms.
	secondRoundBy  = 240 * time.Millisecond
	secondRoundEnd = 460 * time.Millisecond
)
