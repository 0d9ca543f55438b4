//go:build race

package waittest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Bubble is synctest.Test for a test whose many goroutines have timers. The test must not be parallel.
// Go runs a bubble's timers on one context of the race detector, which crashes if two processors
// use it at once (golang/go#78156). The detector finds races on one processor too.
func Bubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
