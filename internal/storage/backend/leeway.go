package backend

import (
	"math"
	"time"
)

// A leeway is how much more garbage and free space a file may hold under a heavy load. The disk's bandwidth
// is then shorter than its room. Records that are left longer mostly die before they have to be copied,
// and holes are soon filled again. It fades with the load.
type leeway struct {
	recent float64 // bytes that were flushed, each counting less as it ages
	noted  time.Time
	// roomy is the leeway where nothing else needs the room. It falls no faster than the cleaner's easy pace.
	// Otherwise a dip in the load would leave gigabytes in excess, whose cleaning would deepen the dip.
	roomy int64
}

// inheritedLeeway is for a file that has just been opened.
// Its last load may have left much garbage, and is likely to go on.
func inheritedLeeway(garbage int64, now time.Time) leeway {
	return leeway{noted: now, roomy: max(garbage-alarmingExcess, 0)}
}

// lightRate, in bytes a second, earns no leeway.
const lightRate = 16 << 20

// roomyFactor multiplies the leeway where nothing else needs the room.
// Twice the garbage about halves the copying; see journal/decisions/storage/brief-records.md.
const roomyFactor = 3

// after counts a flush, which may be empty, and returns the leeway, given the room on the disk and in memory.
// That is at most half of the data, and a quarter of the disk's free room.
func (l *leeway) after(flushed int, now time.Time, live, free, cacheable int64) int64 {
	passed := now.Sub(l.noted).Seconds()
	l.recent = l.recent*math.Exp(-passed/leewayTime.Seconds()) + float64(flushed)
	l.noted = now
	earned := int64(l.recent - lightRate*leewayTime.Seconds())
	l.roomy = max(roomyFactor*earned, l.roomy-int64(passed*cleaningRate), 0)
	// A swap needs the disk for a second file, and garbage would crowd live records out of the kernel's cache.
	roomy := min(l.roomy, (free-live)/4, cacheable-live-live/2)
	return max(min(max(earned, roomy), live/2, free/4), 0)
}
