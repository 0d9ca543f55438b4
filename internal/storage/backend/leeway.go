package backend

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
)

// A leeway is how much more garbage and free space a file may hold under a heavy load. The disk's bandwidth
// is then shorter than its room. Records that are left longer mostly die before they have to be copied,
// and holes are soon filled again. It fades with the load. See journal/decisions/storage/brief-records.md.
type leeway struct {
	recent float64 // bytes that were flushed, each counting less as it ages
	noted  time.Time
	// held falls no faster than the cleaner's easy pace. Otherwise a dip in the
	// load would leave gigabytes in excess, whose cleaning would deepen the dip.
	held int64
	// postponed comes on top, for the garbage that lags have left. It falls at the same pace.
	postponed int64
}

const (
	// lightRate, in bytes a second, earns no leeway.
	lightRate = 16 << 20
	// roomyFactor multiplies the leeway where nothing else needs the room. Twice the garbage about halves the copying.
	roomyFactor = 3
)

// inheritedLeeway is for a file that has just been opened.
// Its last load may have left much garbage or free space, and is likely to go on.
func inheritedLeeway(u btree.Usage, now time.Time) leeway {
	unused := max(u.Garbage, u.File-u.Live-u.Garbage)
	return leeway{noted: now, held: max(unused-alarmingExcess, 0)}
}

// after counts a flush, which may be empty, and returns the leeway, given the room on the disk and in memory.
// That is at most half of the data, and a quarter of the disk's free room.
func (l *leeway) after(flushed int, now time.Time, live, free, cacheable int64) int64 {
	passed := now.Sub(l.noted).Seconds()
	l.recent = l.recent*math.Exp(-passed/leewayTime.Seconds()) + float64(flushed)
	l.noted = now
	earned := int64(l.recent - lightRate*leewayTime.Seconds())
	// A swap needs the disk for a second file, and garbage would crowd live records out of the kernel's cache.
	roomy := min(roomyFactor*earned, (free-live)/4, cacheable-live-live/2)
	l.held = max(earned, roomy, l.held-int64(passed*cleaningRate))
	l.held = max(min(l.held, live/2, free/4), 0)
	l.postponed = max(min(l.postponed-int64(passed*cleaningRate), free/4), 0)
	return l.held + l.postponed
}

// postpone counts a flush that the cleaner had to sit out.
func (l *leeway) postpone(flushed int, most int64) {
	l.postponed = min(l.postponed+int64(flushed), most)
}
