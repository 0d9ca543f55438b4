package admit

import (
	"cmp"
	"sync"
	"time"
)

// A write costs every replica several times what a read costs one, and refusing
// a read costs nearly as much as answering it. So when reads queue for a
// processor, it is writes that give way.
const (
	// SlowDelay is a long wait. A queue stands once every delay for standingTime has been longer.
	// A collection or a burst delays some reads, but not all for that long.
	SlowDelay    = 50 * time.Millisecond
	standingTime = 100 * time.Millisecond
	// A queue that is barely slow leaves room for mildWrites in progress: 1,200 a
	// second at 50 ms each. A longer one leaves less, down to leastWrites.
	mildWrites  = 64
	leastWrites = 8
	// The limit grows by a quarter in each calm standingTime, and is lifted past mostWrites.
	mostWrites = 8192
)

// A stage is where reads wait for a processor or the network.
type stage int

const (
	inSockets  stage = iota // before the front end has read them
	afterIndex              // for the applier, a helper or their turn to be answered
	onLinks                 // between replicas, when most of them find it so
	stages
)

// A throttle bounds the writes of this replica's own clients while a queue stands.
// Its zero value has no limit.
type throttle struct {
	mu        sync.Mutex
	writes    int // in progress
	limit     int // zero for none
	changed   time.Time
	slowSince [stages]time.Time // zero if the last delay was short
}

// note takes how long reads have just waited at one stage.
func (t *throttle) note(q stage, delay time.Duration, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch since := &t.slowSince[q]; {
	case delay <= SlowDelay:
		*since = time.Time{}
	case since.IsZero():
		*since = now
	case now.Sub(*since) >= standingTime:
		half := min(t.writes, cmp.Or(t.limit, mostWrites)) / 2
		t.limit = max(half, int(mildWrites*SlowDelay/delay), leastWrites)
		t.changed, *since = now, now
	}
}

// begin counts a write until end, or reports that it must be refused.
func (t *throttle) begin(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	// The wait is twice as long after a cut, so that a queue that still stands cuts again first.
	for t.limit > 0 && now.Sub(t.changed) >= 2*standingTime {
		t.changed = t.changed.Add(standingTime)
		if t.limit += t.limit / 4; t.limit > mostWrites {
			t.limit = 0
		}
	}
	if t.limit > 0 && t.writes >= t.limit {
		return false
	}
	t.writes++
	return true
}

// end follows a begin that succeeded.
func (t *throttle) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writes--
}
