package cores

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Bulk work rests only while requests have been queueing for over pressingWait.
	pressingWait = 40 * time.Millisecond
	// The first onsetTime of a shortage belongs to the requests alone. There is
	// another once no work has had to rest for calmTime.
	onsetTime = 1500 * time.Millisecond
	calmTime  = 3 * time.Second
)

var (
	epoch = time.Now()
	// queueingSince counts from epoch. It is zero while no request waits.
	queueingSince atomic.Int64
	sending       atomic.Bool
)

// NoteSending takes whether the front end is busy with sending large replies, and not with requests.
func NoteSending(is bool) { sending.Store(is) }

// NoteQueue takes the time at which the front end began on the requests that it
// is still working through, or the zero time once it is through.
func NoteQueue(since time.Time) {
	if since.IsZero() {
		queueingSince.Store(0)
	} else {
		queueingSince.Store(int64(since.Sub(epoch)))
	}
}

// Pressed reports whether requests are queueing in their sockets.
func Pressed() bool {
	since := queueingSince.Load()
	return since != 0 && time.Since(epoch)-time.Duration(since) > pressingWait
}

var shortage struct {
	sync.Mutex
	began, lastRest time.Time
}

// noteRest is called when work is about to rest, and reports whether the shortage is in its onset.
func noteRest(now time.Time) (onset bool) {
	shortage.Lock()
	defer shortage.Unlock()
	if now.Sub(shortage.lastRest) > calmTime {
		shortage.began = now
	}
	shortage.lastRest = now
	return now.Sub(shortage.began) < onsetTime
}
