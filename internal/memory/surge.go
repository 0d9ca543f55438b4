package memory

import (
	"sync/atomic"
	"time"
)

// surgeTail is how long a surge outlasts its work. The replay after a swap falls within it.
const surgeTail = 10 * time.Second

var surges struct {
	open  atomic.Int32
	until atomic.Pointer[time.Time]
	began atomic.Pointer[func()]
}

// OnSurge has f called as each surge begins, in place of any earlier function.
func OnSurge(f func()) { surges.began.Store(&f) }

// Surge says that the process will hold and allocate more than usual, until soon after end is called.
// Left alone, the collector would double what is held, and fall behind each burst.
func Surge() (end func()) {
	if surges.open.Add(1); surges.began.Load() != nil {
		(*surges.began.Load())()
	}
	return func() {
		surges.until.Store(new(time.Now().Add(surgeTail)))
		surges.open.Add(-1)
	}
}

// Surging reports whether there is a surge.
func Surging() bool {
	if surges.open.Load() > 0 {
		return true
	}
	until := surges.until.Load()
	return until != nil && time.Now().Before(*until)
}
