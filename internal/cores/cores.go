// Package cores shares out the process's processors.
//
// How many it uses follows the load, so whatever is sized once must be sized from
// [Most]. Go's scheduler has no priorities, so bulk work takes a [Turn].
//
// Invariants:
//
//  1. Giving way only ever delays work, and every task gets another turn.
//     Nothing is held between two steps, so work may block or end at any point.
//  2. Work never rests while a processor is free for it.
package cores

import (
	"cmp"
	"runtime"
	"sync"
)

var (
	mu sync.Mutex
	// given is what the process had before Use, or zero while it uses all.
	given int
)

// Most returns the processors that the process was given.
func Most() int {
	mu.Lock()
	defer mu.Unlock()
	return cmp.Or(given, runtime.GOMAXPROCS(0))
}

// Use runs the process on n processors, and leaves Most as it is.
func Use(n int) {
	mu.Lock()
	defer mu.Unlock()
	given = cmp.Or(given, runtime.GOMAXPROCS(n))
}

// UseAll undoes Use. The process may have been given more or fewer since.
func UseAll() {
	mu.Lock()
	defer mu.Unlock()
	given = 0
	runtime.SetDefaultGOMAXPROCS()
}
