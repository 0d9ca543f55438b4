package rpc

import "time"

// For accept.go.
const (
	// acceptPause follows a failed accept, which usually means no descriptors.
	acceptPause = 20 * time.Millisecond
)

// For away.go.
const (
	// absence is how long a client that was sent away has to do without this endpoint. It is long enough
	// for a login elsewhere, and a client that has no other endpoint still gets a read answered within 500 ms.
	absence = 350 * time.Millisecond
)

// For dark.go.
const (
	// A client that answers nothing is dropped after one to two darkTimes. etcd waits for one.
	darkTime = 20 * time.Second
)

// For dismiss.go.
const (
	// earlyCallWait is how long a dismissed server waits for a call that was sent with the preface.
	earlyCallWait = 100 * time.Millisecond
	// dismissalStep is the time between two groups of clients that are sent away.
	dismissalStep = 20 * time.Millisecond
)

// For http.go.
const (
	// httpIdleTimeout frees an HTTP/1 connection's place under the connection limit.
	httpIdleTimeout = 2 * time.Minute
)

// For limits.go.
const (
	// sweepPeriod is how often connections are checked against the limits below, none of which is shorter.
	sweepPeriod = time.Second
	// greetingTimeout bounds the TLS handshake and the first request or preface.
	greetingTimeout = 20 * time.Second
	// lingerTime is how long a client gets to read our last bytes and hang up.
	lingerTime = time.Second
	// A silent client is pinged after quietTime and dropped after pingTimeout more.
	quietTime   = 2 * time.Hour
	pingTimeout = 20 * time.Second
)

// For observe.go.
const (
	// SlowCall is how long a unary call may take before an Observer hears of it.
	SlowCall = 300 * time.Millisecond
)

// For output.go.
const (
	// burstGap is how soon after a write more output suggests a burst.
	burstGap = 30 * time.Microsecond
)

// For ping.go.
const (
	// After probeRide the answer to a bandwidth probe goes with the next data, and after probeHold by itself.
	probeRide = 20 * time.Second
	probeHold = 30 * time.Second
)

// For poller.go.
const (
	// Waking a thread costs more than serving a small call. So while requests
	// arrive from many clients, the poller stops listening and collects them once
	// per [cores.Pace] instead. A client that sends call after call would lose
	// throughput to that delay, so it turns pacing off.

	// paceRest is how long pacing stays off after an eager client's request.
	paceRest = 10 * time.Millisecond
	// A client is eager after eagerStreak requests, each within eagerGap of other traffic.
	// The gap allows for a client that takes several servers in turn, and the
	// streak is too long to happen by chance.
	eagerGap    = 30 * time.Millisecond
	eagerStreak = 16
	// After a pass that took longPass, the poller lets the handlers have a turn.
	longPass = time.Millisecond
	// Within a pass it does so every longestStretch. Otherwise the reads that it has
	// taken would run out of time behind those that it is taking, and all come again.
	longestStretch = 5 * time.Millisecond
	// A long pass gets a goroutine for each shareTime that its busy sockets are likely to take.
	shareTime = 500 * time.Microsecond
)

// For reserve.go.
const (
	// knockTimeout is how long a connection past the limit may stay silent.
	knockTimeout = time.Second
)

// For server.go.
const (
	// complaintGap is the least time between warnings about clients' certificates.
	complaintGap = 10 * time.Second
)

// For slots.go.
const (
	// slotReview is a few read rounds, which show the effect of the last change.
	slotReview = 25 * time.Millisecond
	// A slot that rests works for slotStint at a time, which Go's timers can keep to, and rests for as long.
	slotStint = 3 * time.Millisecond
	// For longRestsFor after reads have been late, it rests for longSlotRest instead.
	longSlotRest = 3 * slotStint
	longRestsFor = 3 * slotReview
	// staleHandshake is a fifth of the time for which clients usually wait.
	staleHandshake = time.Second
)
