// Package cores shares out the process's processors.
//
// How many it uses follows the load, so whatever is sized once must be sized from
// [Most]. Go's scheduler has no priorities, so bulk work has a [Yielder].
//
// Invariants:
//
//  1. Giving way only ever delays work, and every task runs again.
//     Nothing is held between two steps, so work may block or end at any point.
//  2. Work never rests while a processor is free for it.
package cores

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var (
	// changing is held during a change, which first waits for any collection to end.
	changing sync.Mutex
	// given is what the process had before Use, or zero while it uses all.
	given atomic.Int64
)

// Most returns the processors that the process was given. It never waits, since the poller calls it.
func Most() int {
	if n := given.Load(); n != 0 {
		return int(n)
	}
	inUse := runtime.GOMAXPROCS(0)
	if n := given.Load(); n != 0 { // Use has come between
		return int(n)
	}
	return inUse
}

// Use runs the process on n processors, and leaves Most as it is.
func Use(n int) {
	changing.Lock()
	defer changing.Unlock()
	given.Store(int64(Most()))
	runtime.GOMAXPROCS(n)
}

// UseAll undoes Use. The process may have been given more or fewer since.
func UseAll() {
	changing.Lock()
	defer changing.Unlock()
	runtime.SetDefaultGOMAXPROCS()
	given.Store(0)
}
