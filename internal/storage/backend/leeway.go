package backend

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

// A leeway is how much more garbage and free space a file may hold under a heavy load. The disk's bandwidth
// is then shorter than its room. Records that are left longer mostly die before they have to be copied,
// and holes are soon filled again. It fades with the load.
type leeway struct {
	recent float64 // bytes that were flushed, each counting less as it ages
	noted  time.Time
}

// lightRate, in bytes a second, earns no leeway.
const lightRate = 16 << 20

// roomyFactor multiplies the leeway where nothing else needs the room.
// Twice the garbage about halves the copying; see journal/decisions/storage/brief-records.md.
const roomyFactor = 3

// after counts a flush, which may be empty, and returns the leeway.
// That is at most half of the data, and a quarter of the disk's free room.
func (l *leeway) after(flushed int, now time.Time, live, free int64) int64 {
	l.recent = l.recent*math.Exp(-now.Sub(l.noted).Seconds()/leewayTime.Seconds()) + float64(flushed)
	l.noted = now
	earned := int64(l.recent - lightRate*leewayTime.Seconds())
	// A swap needs the disk for a second file, and garbage would crowd live records out of the kernel's cache.
	roomy := min(roomyFactor*earned, (free-live)/4, memory.Cacheable()-live-live/2)
	return max(min(max(earned, roomy), live/2, free/4), 0)
}
