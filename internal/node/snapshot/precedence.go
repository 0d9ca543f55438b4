package snapshot

import (
	"time"

	"github.com/swapline/swapline/internal/cores"
)

const (
	// givingWayTime bounds what a catch-up loses to more urgent work.
	givingWayTime = 2 * time.Second
	// givingWayToFleet is the same for a fleet that reconnects, which takes longer.
	givingWayToFleet = 8 * time.Second
	// givingWayPause follows each frame meanwhile. The transfer does not stop, so neither end takes the other for silent.
	givingWayPause = 10 * time.Millisecond
)

// A precedence lets work with an earlier deadline go before a transfer. A replica that returns owes its
// watchers their missed events within a second, while its peers can answer its reads without the file.
// Both at full speed would fill the processors and the link, and every replica's reads would be late.
type precedence struct{ urgent func() bool }

// pause returns how long to wait before the next frame of a file that has been coming for so long.
func (p precedence) pause(age time.Duration) time.Duration {
	if age < givingWayTime && p.urgent != nil && p.urgent() {
		return givingWayPause
	}
	if age < givingWayToFleet && cores.Rushing() {
		return givingWayPause
	}
	return 0
}
