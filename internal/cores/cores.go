// Package cores tells the processors that the process may have from those that
// it is using. The second number follows the load, so whatever is sized once
// must be sized from the first.
package cores

import (
	"runtime"
	"sync"
)

var (
	mu sync.Mutex
	// given is what the process had before Use, or zero while it uses all.
	given int
)

// Most returns the most processors that the process may have.
func Most() int {
	mu.Lock()
	defer mu.Unlock()
	return max(given, runtime.GOMAXPROCS(0))
}

// Use runs the process on n processors, and leaves Most as it is.
func Use(n int) {
	mu.Lock()
	defer mu.Unlock()
	given = max(given, runtime.GOMAXPROCS(n))
}

// UseAll undoes Use. The process may have been given more or fewer since.
func UseAll() {
	mu.Lock()
	defer mu.Unlock()
	given = 0
	runtime.SetDefaultGOMAXPROCS()
}
