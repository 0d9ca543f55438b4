package server

import "time"

// For collector.go.
const (
	// collectionGap is the time between collections that pacing aims for.
	collectionGap = 5 * time.Second
	// heapPoll is how often the pacer of a fleet's heap looks how far it has grown.
	heapPoll = 100 * time.Millisecond
	// noticedAbsence is long enough for a replica that was paused to hear from its peers again.
	noticedAbsence = time.Second
)

// For hugepages.go.
const (
	// mergePeriod is the time between two looks at a busy replica's memory.
	mergePeriod = 2 * time.Second
	// A merge that copies takes over mergeCopies, and holds up every page fault meanwhile. So a pause
	// follows, of mergeRest times its length. One merge can take from half a millisecond to over ten.
	mergeCopies = 50 * time.Microsecond
	mergeRest   = 20
)

// For log.go.
const (
	// logTimeout is how long a line is waited for. That keeps the last lines before a crash, unless the reader has stalled.
	logTimeout = 20 * time.Millisecond
	// logFarewell is how long an exit waits for them.
	logFarewell = time.Second
)

// For processors.go.
const (
	// fitPeriod is how long a sudden load waits for each doubling of the processors.
	fitPeriod = 250 * time.Millisecond
	// A replica that uses under idleCores looks only every idlePeriod, or when a crowd comes.
	idleCores  = 0.05
	idlePeriod = time.Second
	// The processors also double when over queuedShare of the goroutines wait longWait for one.
	// On a machine that is short of cores, a processor is taken without being in use.
	longWait    = 2 * time.Millisecond
	queuedShare = 0.25
)

// For systemd.go.
const (
	// joinPoll is how often a start looks whether the replica has joined.
	joinPoll = 100 * time.Millisecond
	// leaderlessElections is for how many election timeouts a start waits for a leader.
	leaderlessElections = 10
	// systemd is asked for twice this much more time, this often, however long the file takes to be converted or to arrive.
	extendEvery = 10 * time.Second
)
