package peer

import "time"

// For callee.go.
const (
	// drainLimit is how long calls in progress may take to finish when Serve stops.
	drainLimit = 500 * time.Millisecond
)

// For caller.go.
const (
	// redialPause is how long calls fail at once after a failed dial.
	redialPause = 50 * time.Millisecond
	// downTimeout is how long calls wait for a dial to a peer that was down.
	downTimeout = 100 * time.Millisecond
	// probeGap and silentProbes find a silent peer in about a second. Probes are
	// counted, not timed, so that a pause of this process blames nobody.
	probeGap     = 250 * time.Millisecond
	silentProbes = 4
	// idleProbeGap and idleProbes keep an unused connection for a minute.
	idleProbeGap = 5 * time.Second
	idleProbes   = 12
)

// For dial.go.
const (
	// connectLimit gives up on a lost SYN about when the kernel would resend it.
	connectLimit = time.Second
	// knockGap lies between two SYNs to a host that says nothing, besides two round trips.
	knockGap = 250 * time.Millisecond
	// headStart is how long one way to a peer has before the next is tried too, besides its round trips.
	headStart = 100 * time.Millisecond
	// dialTrips are those of TCP, TLS and the hello.
	dialTrips = 3
)

// For network.go.
const (
	// handshakeLimit is how long a dialler waits for the first answer: a certificate, or without TLS the hello.
	handshakeLimit = 2 * time.Second
	// slowHandshakeLimit covers TLS and the hello on a starved machine, where to start again would only add to the load.
	slowHandshakeLimit = 10 * time.Second
	// acceptPause is the wait after a failed accept, as when file descriptors run out.
	acceptPause = 20 * time.Millisecond
	// complaintGap keeps a peer that redials in vain from filling the log.
	complaintGap = 10 * time.Second
)

// For outbox.go.
const (
	// stuckLimit breaks a connection whose bytes go unacknowledged. Without it,
	// TCP's doubling retransmission timer would outlast a partition by as long
	// again as the partition lasted.
	stuckLimit = 3 * time.Second
	// burstGap tells a burst from a lone frame. A frame that follows a write this
	// closely has others behind it, and one write for all of them costs less.
	burstGap = 5 * time.Microsecond
)

// For resolve.go.
const (
	// lookupLimit outlasts a resolver that tries three servers twice.
	lookupLimit = 40 * time.Second
	// freshTimeout is how long a lookup is waited for when there is an older answer.
	freshTimeout = 100 * time.Millisecond
	// nameLifetime is how long a name that nobody dials is remembered, once there are maxNames.
	nameLifetime = time.Minute
	maxNames     = 1024
)

// For roundtrip.go.
const (
	// A peer's round trip is the quickest of its last keptSpans spans that had a
	// sample. A queue or a pause lengthens some samples, and only distance lengthens all.
	sampleSpan = 2 * time.Second
	keptSpans  = 12
	// longestUnconfirmed is the longest sample that counts by itself, until any peer gives another.
	// A search has time for only one handshake with a peer that is so far away.
	longestUnconfirmed = 300 * time.Millisecond
	// usualElectionTimeout is the one that the fixed limits suit.
	usualElectionTimeout = time.Second
)

// For silence.go.
const (
	// haltingMemory is how long a peer counts as halting.
	haltingMemory = time.Minute
)

// For renewal.go.
const (
	// Certificates are shown again when half of their remaining time is left, but within these bounds.
	leastRenewalNotice   = 250 * time.Millisecond
	longestRenewalNotice = 5 * time.Minute
)
