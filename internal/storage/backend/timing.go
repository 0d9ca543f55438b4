package backend

import "time"

// For clean.go.
const (
	// cleaningTime is how long the garbage that is in excess should take to go, at the present pace.
	cleaningTime = 8 * time.Second
	// longestCleaningPause is the most that a step puts off the next.
	longestCleaningPause = time.Second
)

// For device.go.
const (
	// A wait of slowRead makes the file disk-bound, until boundFor after it ends.
	slowRead = 10 * time.Millisecond
	boundFor = 250 * time.Millisecond
)

// For growth.go.
const (
	// grownInterval is the time between flushes that growth aims for.
	grownInterval = time.Second
)

// For lag.go.
const (
	// lagLook is how often a flush that waits for the disk looks whether it should go on.
	lagLook = 10 * time.Millisecond
	// pretendedDiskWait gives a test's faults the time to meet a draft.
	pretendedDiskWait = 50 * time.Millisecond
)

// For leeway.go.
const (
	// leewayTime is about how long a flush counts.
	leewayTime = 20 * time.Second
)

// For pacer.go.
const (
	// stallAfter is the wait for one step that shows the disk to be saturated.
	stallAfter = 10 * time.Millisecond
	// maxInterval leaves staging 100 MiB/s at least. Waits that pacing cannot
	// cure, for a processor for one, would otherwise slow it without end.
	maxInterval = 20 * time.Millisecond
	// maxPacedTime is the longest that pacing alone makes a file take. A longer
	// transfer costs more than it spares: the sender's file grows under its pin,
	// and all that is written meanwhile must be kept and replayed.
	maxPacedTime = 16 * time.Second
	// A disk is at its limit once stalls have taken a quarter of the time for this long.
	judgeAfter = 250 * time.Millisecond
)

// For pins.go.
const (
	// pinsPeriod is how often Pins looks over its views.
	pinsPeriod = time.Second
)

// For rest.go.
const (
	// quietAfter is how long after the last write background work stops resting.
	quietAfter = 50 * time.Millisecond
)

// For retire.go.
const (
	// Each retireStep of an old file that is freed is followed by a pause of retireRest times as long, within these
	// bounds. That leaves the disk to the replay, and to the log's syncs.
	retireRest                           = 3
	leastRetirePause, longestRetirePause = 2 * time.Millisecond, 50 * time.Millisecond
)

// For supply.go.
const (
	// slowStep is twice what copying a step of staging into free memory takes on a busy machine.
	slowStep = 2 * time.Millisecond
)

// For sweep.go.
const (
	// maxSweepTime bounds steps that read much and remove little.
	// In the replay after a swap, the applier waits for each flush.
	maxSweepTime, maxSweepTimeInReplay = 250 * time.Millisecond, 50 * time.Millisecond
)
