package admit

import "time"

// For laps.go.
const (
	// A shortage is lasting after slowLaps laps in a row, each over slowLap. A pause
	// of the process makes one slow lap, and its backlog is worked off in the next.
	slowLap  = 200 * time.Millisecond
	slowLaps = 2
	// A flood would make the last of those laps take seconds. So that one counts from lostLap
	// on, unless the poller has lately stood still for longStop, as it does in a pause.
	lostLap  = 500 * time.Millisecond
	longStop = 400 * time.Millisecond
	// Bulk work rests while requests queue: see [cores.NoteQueue]. Laps over briskLap
	// in a row count as one queue for burstTime, so that a burst has the processors to
	// itself. After that each lap counts alone, and bulk work runs in the first part of it.
	briskLap  = 20 * time.Millisecond
	burstTime = 2 * time.Second
)

// For queue.go.
const (
	// In a lasting shortage one more starts for each waitPerTask that the queue has had to
	// wait, which is a third of a processor or so. It would otherwise get next to nothing.
	waitPerTask = 125 * time.Microsecond
)

// For throttle.go.
const (
	// SlowDelay is a long wait. A queue stands once every delay for standingTime has been longer.
	// A collection or a burst delays some reads, but not all for that long.
	SlowDelay    = 50 * time.Millisecond
	standingTime = 100 * time.Millisecond
	// Whatever the limit, one write passes for each callsPerWrite calls that arrive. That is about a
	// fifth of their cost. Past sharedDelay the number grows as the square of the queue's delay: even refusing
	// may then take all of the processors, and the queue would never stop growing. At most mostPasses are saved up.
	callsPerWrite = 25
	sharedDelay   = 250 * time.Millisecond
	mostPasses    = 1024
	// For shortFor after the sockets were slow, a read is refused no sooner than refusalDelay.
	shortFor     = 2 * time.Second
	refusalDelay = 150 * time.Millisecond
	// The reads that waited for a connection arrive within heldFor of its greeting.
	heldFor = 150 * time.Millisecond
	// Reads are strained for strainedFor after they have waited strainedDelay for a processor.
	strainedDelay = 6 * time.Millisecond
	strainedFor   = 100 * time.Millisecond
	// A read waits in about four places, so noticedDelay in each would come to SlowDelay.
	noticedDelay = SlowDelay / 4
)
