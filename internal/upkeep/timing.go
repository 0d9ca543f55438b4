package upkeep

import "time"

// For audit.go.
const (
	// comparePause is how soon a replica looks again for hashes that are missing.
	comparePause = 250 * time.Millisecond
	// While any member's state is in dispute, the pause between audits grows between these.
	minRetrial = 5 * time.Second
	maxRetrial = 10 * time.Minute
	// resultTimeout is how long a read replica waits for the audit after a dispute, on top of twice the time that hashing took here.
	resultTimeout = 2 * hashTimeout
)

// For dispute.go.
const (
	// hashTimeout is how long a voter that is up has to give the hash that may bring
	// a verdict, on top of twice the time that hashing took here.
	hashTimeout = 5 * time.Second
)

// For housekeeper.go.
const (
	// choreInterval is soon enough for every chore, and costs an idle replica nothing.
	choreInterval = time.Second
	// catchUpPause is short, since a replica is not ready until a round has found it up to date.
	catchUpPause = 10 * time.Millisecond
)

// For quota.go.
const (
	// Counting the history to shed reads the file. It may go on for leastCountTime, and
	// then until the file has grown into one of countRoomParts of the room left.
	leastCountTime = 200 * time.Millisecond
	countRoomParts = 16
	// shedLogInterval keeps a flood of writes from flooding the log.
	shedLogInterval = 10 * time.Second
	// shedRetryPause follows a compaction for the quota that has failed.
	shedRetryPause = time.Second
)

// For retention.go.
const (
	// revisionGrace is how long a revision stays after a count has passed it by.
	// A thousand revisions can go by in less time than one paged list takes. etcd
	// compacts by count this often, so its clients get no more.
	revisionGrace = 5 * time.Minute
)

// For sampler.go.
const (
	// sampleInterval is a little over the longest time between two flushes.
	sampleInterval = 5 * time.Second
)

// For timeline.go.
const (
	// A time is rounded down by up to mostRounding. Notes are noteInterval apart, so a late one refuses no time.
	mostRounding = time.Second
	noteInterval = mostRounding / 4
)

// For turns.go.
const (
	// turnLimit outlasts an election, and a client's move to another replica.
	turnLimit = 10 * time.Second
)
