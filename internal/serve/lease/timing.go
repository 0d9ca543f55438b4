package lease

import "time"

// For census.go.
const (
	// Once all but one in absentShare machines are back, the hold lasts for stragglersTime at most.
	absentShare    = 10
	stragglersTime = 2 * time.Minute // the longest pause between a gRPC client's tries to connect
)

// For clock.go.
const (
	// longestStep is the most that the clock advances between two readings. It is
	// read every checkInterval, so a longer gap means that the process was not running.
	longestStep = 2 * checkInterval
)

// For hold.go.
const (
	// countDownStep is how often the leader logs what is left of a hold. A voter that
	// starts times the hold from the last such entry, so restarts do not make it begin again.
	countDownStep = 10 * time.Second
)

// For loan.go.
const (
	// loanPoll is how often either side looks at an applier that it waits for.
	loanPoll = 20 * time.Millisecond
)

// For redial.go.
const (
	// leastOutage is longer than an election. The grace covers a shorter one. A restart counts
	// as at least this, which outlasts with the margin the 5 s for which Node's client shuns an endpoint.
	leastOutage = 3 * time.Second
	// longestRedial is the longest pause between a gRPC client's dials, with its jitter.
	longestRedial = 144 * time.Second
	// redialMargin is for connecting, logging in and renewing.
	redialMargin = 4 * time.Second
	// recordInterval is how often the record is brought up to date.
	recordInterval = time.Second
)

// For renewer.go.
const (
	// commitTimeout, beyond what any commit takes, leaves a client with a 5 s TTL time to renew elsewhere.
	commitTimeout = 2 * time.Second
	// patientTimeout replaces it while renewals are as slow elsewhere.
	// Sending clients away would then only add their reconnections to the load.
	patientTimeout = 20 * time.Second
	// leastTry is how long a batch has even at a replica that seems partitioned. An answer ends that verdict.
	leastTry = 50 * time.Millisecond
	// afterElection is how long a new leader has to answer what has waited for it.
	afterElection = 150 * time.Millisecond
	// margin is how long before its holder would give up a keep-alive is meant to be answered, here or elsewhere.
	margin = 600 * time.Millisecond
	// starvedRenewal is what one keep-alive takes a leader that has a tenth of a core.
	starvedRenewal = 40 * time.Microsecond
)

// For timers.go.
const (
	// slack covers the time from applying a renewal to the client hearing of it,
	// from which the client counts its TTL.
	slack = 500 * time.Millisecond
	// grace is added to the slack while a holder may be on its way to another replica: some
	// member's renewals are late, or an outage has just ended. A replica holds a keep-alive that long.
	grace = commitTimeout
	// checkInterval is how often due leases are looked for while any exist.
	checkInterval = 200 * time.Millisecond
	// cutoffPause is how often an applier that has yet to reach a cutoff is looked at.
	cutoffPause = 5 * time.Millisecond
)

// For attendance.go.
const (
	// A client that has kept a stream for lastingStream means to renew on it.
	lastingStream = time.Second
	// pingLimit is how long it has to answer a ping. The leader waits longer than that for a replica.
	pingLimit = 400 * time.Millisecond
	// rollCallRest is how long the replicas' answers serve, so that a silent one does not hold up every expiry.
	rollCallRest = 2 * time.Second
)
