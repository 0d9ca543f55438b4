package health

import "time"

// For health.go.
const (
	// A step is a stall once it has taken both stallLimit, and stallFactor times the peers' pace.
	stallLimit  = 2 * time.Second
	stallFactor = 4
	// falterLimit takes the place of stallLimit for [Judge.Faltering]. A busy leader's window to a voter lasts about 1 s.
	falterLimit = 500 * time.Millisecond
	// StallNotice is how soon after a step has hung the peers know of it.
	StallNotice = stallLimit + 2*time.Second
	// recovery is how long a replica stays unfit after a stall, so that one whose
	// every step stalls is not fit again at the start of each.
	recovery = stallLimit + time.Second
	// A replica that is following may be lagLimit behind, and two intervals more,
	// which is how old the news of it can be.
	lagLimit = 600 * time.Millisecond
	// lateFor is how long a voter reports a delay after it last met it. It outlasts
	// a renewal's time limit, and a client's pause before the next attempt.
	lateFor = 3 * time.Second
	// A member that has missed silentBeats reports is not heard.
	silentBeats = 3
)

// For meter.go.
const (
	// paceMemory is the least time for which a slow step is remembered.
	paceMemory = 5 * time.Second
	// trailLength is more than any member that is following can seem to lag.
	trailLength = 10 * time.Second
)

// For monitor.go.
const (
	// A member is partitioned once it has heard no byte of its cluster for quietBeats, and has not been quorate for aloneLimit.
	// In an election the voters hear each other: while any is out of touch, all that hear it report at every heartbeat.
	quietBeats = 6
	aloneLimit = 350 * time.Millisecond
	// So is a replica at which a renewal has had no answer by any way for unansweredLimit, beyond what a commit takes. By then
	// a leader that is late has said so, and a holder with a TTL of 3 s has just the time to move.
	unansweredLimit = 800 * time.Millisecond
	// The cluster must have served for servedLimit of that, so that an election does not count.
	servedLimit = 400 * time.Millisecond
	// A relay's answer shows for relayNews that the replica is not partitioned, however few it hears.
	relayNews = 600 * time.Millisecond
	// leaderlessNews outlasts the pause between the searches of a read replica three hops down.
	leaderlessNews = 1500 * time.Millisecond
	// troubleStep is the time between two looks at a replica that is in trouble. A healthy one costs none.
	troubleStep = 25 * time.Millisecond
)

// For peers.go.
const (
	// ReportLifetime is how long a peer's last report is believed: two are missed by then.
	ReportLifetime = 2 * time.Second
)
