package memory

import (
	"sync/atomic"
	"time"
)

// swapAftermath covers the watchers that find their history gone once the file is in place, and list again.
const swapAftermath = 10 * time.Second

var (
	lastSwapped atomic.Pointer[time.Time]
	swapsBegun  = make(chan struct{}, 1)
)

// NoteSwap says that a snapshot file is on its way. A replica should then take little more memory than it had.
func NoteSwap() {
	begins := !Swapping()
	lastSwapped.Store(new(time.Now()))
	if begins {
		select {
		case swapsBegun <- struct{}{}:
		default:
		}
	}
}

// Swapping reports whether a snapshot file has lately been on its way.
func Swapping() bool {
	last := lastSwapped.Load()
	return last != nil && time.Since(*last).Abs() < swapAftermath // a simulated clock can be years behind
}

// SwapsBegun receives when Swapping becomes true. Only one goroutine may use it.
func SwapsBegun() <-chan struct{} { return swapsBegun }
