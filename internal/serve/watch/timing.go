package watch

import "time"

// For borrow.go.
const (
	// headTurn is the longest that excerpts for parked watchers keep current ones waiting.
	headTurn = 50 * time.Millisecond
	// requestTurn is how long a request waits for its watchers: for one excerpt, or in all if others have none.
	requestTurn = 250 * time.Millisecond
	// referralRest is how long peers are asked for whole events, once this replica has lacked a previous value.
	referralRest = 30 * time.Second
)

// For disown.go.
const (
	// disownGrace is how long a client has to take the news that its watches are over.
	disownGrace = time.Second
)

// For hub.go.
const (
	// DefaultProgressInterval is etcd's.
	DefaultProgressInterval = 10 * time.Minute
	// taskTurn is how long clients' requests may keep events waiting.
	taskTurn = 5 * time.Millisecond
	// Writing to a socket costs about as much as twenty events. So on a busy replica, the next delivery
	// waits pausePerStream for each stream that the last one wrote to, if that is within these bounds.
	pausePerStream           = 100 * time.Microsecond
	leastPause, longestPause = 2 * time.Millisecond, 20 * time.Millisecond
	// While processors are short it waits longer, which also halves the clients' reads and window updates.
	shortagePausePerStream = 250 * time.Microsecond
	longestShortagePause   = 50 * time.Millisecond
)

// For idle.go.
const (
	// A round of progress begins idleTime after a compaction, for the watchers that have heard nothing since that.
	idleTime = time.Second
	// idleStepGap is the time between two of its steps.
	idleStepGap = 20 * time.Millisecond
)

// For lend.go.
const (
	// reportTries, reportPause apart, cover the moment between the applier's publishing a view and reporting it.
	reportTries = 20
	reportPause = time.Millisecond
)

// For lendoutside.go.
const (
	// A request that finds no event is held for outsideHold, and looks for one every outsideLook while there are writes.
	outsideHold = 500 * time.Millisecond
	outsideLook = 5 * time.Millisecond
	// graceTime is how long the view from before a compaction is kept, and mostGrace how many are.
	graceTime = 3 * time.Second
	mostGrace = 64
	// lentTailIdle is how long the view of a tail is kept after the last request for a piece.
	lentTailIdle = 30 * time.Second
)

// For move.go.
const (
	// MoveGrace is how long a stream that is being moved has to send what it has queued.
	// Its progress comes last, and without that a quiet watch resumes from too far back.
	MoveGrace = 4 * time.Second
	// refusalPause is how long a stream that cannot be served is kept.
	refusalPause = 200 * time.Millisecond
)

// For outside.go.
const (
	// outsidePause follows a request that has failed.
	outsidePause = 50 * time.Millisecond
	// outsideTimeout is how long requests may fail before the streams that wait for them are moved.
	outsideTimeout = 10 * time.Second
	// headTimeout is how long an excerpt waits for the head to reach its events.
	headTimeout = 500 * time.Millisecond
)

// For outsidelarge.go.
const (
	// largeLook is how often the hub looks whether streams have finished with large excerpts.
	largeLook = 50 * time.Millisecond
)

// For pacer.go.
const (
	// A backlog waits for the streams that its last delivery fed, while one in fillingShare
	// of them is filling, and at least leastFilling. It gives them pacerTimeout, and looks every pacerPoll.
	fillingShare, leastFilling = 32, 4
	pacerTimeout               = 100 * time.Millisecond
	pacerPoll                  = 2 * time.Millisecond
)

// For progress.go.
const (
	// A pause ends with no answer after progressTimeout, or after longestProgress if the upstream is slow to reply.
	progressTimeout = 250 * time.Millisecond
	longestProgress = 5 * time.Second
)

// For recentkeys.go.
const (
	// recentKeysLife is how long the keys of recent writes are kept while nobody asks.
	recentKeysLife = 4 * outsideHold
)

// For permissions.go.
const (
	// tokenTrust is how long a stream's token counts as live after a read round has found it so. A stream's
	// creates go one at a time, so with a round for each, thousands of watches would take a minute to resume.
	// The create that took the round also used the token, which gave it a whole TTL, of a second or more.
	tokenTrust = 100 * time.Millisecond
)

// For senders.go.
const (
	// A lane takes on another sender each time that its oldest outbox has waited this much longer.
	promptPatience = time.Millisecond
	crowdPatience  = 100 * time.Millisecond
	// On a replica with many requests, a crowd gets half of a processor for up to crowdSpread, in
	// stints of spreadStint. At full speed it would fill the processors, and those of the clients too.
	crowdSpread = 400 * time.Millisecond
	spreadStint = 2 * time.Millisecond
)

// For shelf.go.
const (
	// A shelf keeps shelfBytes of excerpts, before [memory.Budget], and at most shelfExcerpts. Each is kept for shelfLife after its last use.
	shelfBytes    = 32 << 20
	shelfExcerpts = 128
	shelfLife     = 2 * time.Second
)

// For tail.go.
const (
	// roomTimeout is how long a piece waits for the pool, before it tries to go without.
	roomTimeout = 100 * time.Millisecond
)

// For tend.go.
const (
	// A replica with watchers checks every lagCheckInterval that it is at most watchLag behind the leader.
	lagCheckInterval = 250 * time.Millisecond
	watchLag         = 100 * time.Millisecond
	// dozeInterval is how often a replica without watchers wakes to look for a transfer.
	dozeInterval = time.Second
	// borrowPause is what borrowing adds to an event's delay beyond the round trip, unless the hub would pause for longer.
	borrowPause = 10 * time.Millisecond
	// Streams first move after moveAfter and two election timeouts, so that a change of leader moves nobody.
	moveAfter = time.Second
	// That time doubles after each move, up to lastMove.
	lastMove = 30 * time.Second
	// longestCheck is the most that one check counts towards a move or a cancellation. One
	// that took longer probably spans a pause, in which no peer was really tried.
	longestCheck = time.Second
	// logTimeout is how long a watcher waits, without moving, for the log to bring events that the peers have compacted.
	logTimeout = 3 * time.Second
)

// For watched.go.
const (
	// listLife is how long the keys of a watcher that has ended may still be asked for.
	listLife = time.Second
	// longestSpoiled is how long new watchers may spoil one request after another, before one asks for all keys.
	longestSpoiled = 100 * time.Millisecond
)
