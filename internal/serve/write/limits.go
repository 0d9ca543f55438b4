package write

import "github.com/swapline/swapline/internal/state"

const (
	// windowBytes is at most a tenth of a second of applying. A command costs its bytes and overlayOverhead, or its work if that is more.
	windowBytes     = 16 << 20
	overlayOverhead = 512
	// A small write costs what the applier's speed says, up to mostEntryCost. Until that is known it costs windowOverhead, as a small renewal always does.
	windowOverhead = 4 << 10
	mostEntryCost  = 16 << 10
	// smallWork is that of a few keys.
	smallWork = state.LongWork / 1024
	// MaxBatchCost lets any two pieces into the window together.
	MaxBatchCost = windowBytes / 2
	// renewalReserve is the part of the overlay that writes leave to renewals. It holds
	// a large fleet's for as long as a leader whose flusher hangs takes to hand over.
	renewalReserve = 6 << 20
	// mostBehindJob of a replica's clients' writes may wait for a job or the throttle. Each holds one of the 32,768 calls
	// that a replica has, and of a connection's 16,384. Reads and logins need some of both.
	mostBehindJob = 15_000
	// mostUnanswered may wait for anything else. That is more than one connection can have.
	mostUnanswered = 24_000
	// mostSlowness gives keep-alives room for as many as one replica can have unanswered.
	mostSlowness = 7
	// keepAlivesInEntry keep the applier for up to about 10 ms.
	keepAlivesInEntry = 1024
	// mostStepsInRound share a commit where that is slow. A read or a keep-alive waits for one round at most.
	mostStepsInRound = 4
)
