package cores

import (
	"sync/atomic"
	"time"
)

// Bulk work gives way by one signal: how long requests wait to be read.
const (
	// From QueueingWait, it runs at a lower priority.
	QueueingWait = 20 * time.Millisecond
	// Past easyWait it also keeps to a share of the processors, since a priority is worth nothing against a
	// container's quota. That is a half after restWait more, a third after twice that, and at least one in mostParts.
	easyWait    = 100 * time.Millisecond
	restWait    = 35 * time.Millisecond
	mostParts   = 8
	longestRest = 200 * time.Millisecond
	// restStep is how often resting work looks whether it still must.
	restStep = 5 * time.Millisecond
	// waitLasts is how long one report holds.
	waitLasts = 100 * time.Millisecond
)

var (
	epoch = time.Now()
	// The last wait that was reported holds until waitEnds, which counts from epoch.
	lastWait, waitEnds atomic.Int64
)

// NoteWait reports that requests have just waited QueueingWait or more.
func NoteWait(wait time.Duration, now time.Time) {
	lastWait.Store(int64(wait))
	waitEnds.Store(int64(now.Sub(epoch) + waitLasts))
}

func requestsWait() time.Duration {
	if ends := waitEnds.Load(); ends == 0 || int64(time.Since(epoch)) >= ends {
		return 0
	}
	return time.Duration(lastWait.Load())
}

// queuedWithin reports whether requests queue, or did so that recently.
func queuedWithin(past time.Duration) bool {
	ends := waitEnds.Load()
	return ends != 0 && int64(time.Since(epoch)-past) < ends
}

// keepShare follows bulk work that ran for so long. It rests only if all such work together could exceed the share,
// and no cores are spare.
func keepShare(ran time.Duration) {
	for rested := time.Duration(0); requestsWait() > easyWait && !spare.Load(); rested += restStep {
		parts := min(1+float64(requestsWait()-easyWait)/float64(restWait), mostParts)
		tasks := max(int(loweredThreads.Load())+len(queued), 1)
		rests := parts*min(float64(tasks)/float64(Most()), 1) - 1
		left := min(time.Duration(rests*float64(ran)), longestRest) - rested
		if left <= 0 {
			return
		}
		time.Sleep(min(left, restStep))
	}
}
