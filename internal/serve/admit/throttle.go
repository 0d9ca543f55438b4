package admit

import (
	"cmp"
	"sync"
	"time"
)

// A write costs every replica several times what a read costs one, and refusing
// a read costs nearly as much as answering it. So when reads queue for a
// processor, it is writes that give way, down to a least share.
const (
	// A queue that is barely slow leaves room for mildWrites in progress: 1,200 a
	// second at 50 ms each. A longer one leaves less, down to leastWrites.
	mildWrites  = 64
	leastWrites = 8
	// The limit grows by a quarter in each calm standingTime, and is lifted past mostWrites.
	mostWrites = 8192
)

// A Place is where reads wait for a processor or the network.
type Place int

// The places.

const (
	InSockets  Place = iota // before the front end has read them
	AfterIndex              // for the applier, a helper or their turn to be answered
	OnLinks                 // between replicas, when most of them find it so
	places
)

// A Throttle bounds the writes of this replica's own clients while a queue stands.
// Its zero value has no limit.
type Throttle struct {
	mu        sync.Mutex
	writes    int // in progress
	limit     int // zero for none
	calls     int // that no write has used to pass the limit
	price     int // of passing it, in calls
	changed   time.Time
	lastSlow  time.Time         // in the sockets
	slowSince [places]time.Time // zero if the last delay was short
	laps      [2]time.Duration  // the last two delays in the sockets
	held      time.Duration     // the wait of the last connection that was greeted late
	released  time.Time         // when that was
	lastRead  time.Time
	strained  time.Time
	// delayed is when reads last waited in each place for over noticedDelay, twice that and four times that.
	delayed [AfterIndex + 1][3]time.Time
}

// Note takes how long reads have just waited in one place.
func (t *Throttle) Note(q Place, delay time.Duration, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if q == InSockets {
		if t.laps = [2]time.Duration{delay, t.laps[0]}; delay > SlowDelay {
			t.lastSlow = now
		}
	}
	if q == AfterIndex {
		t.lastRead = now
	}
	if q != OnLinks && delay > strainedDelay && now.Sub(t.lastRead) < shortFor {
		t.strained = now
		for doublings := range t.delayed[q] {
			if delay > noticedDelay<<doublings {
				t.delayed[q][doublings] = now
			}
		}
	}
	switch since := &t.slowSince[q]; {
	case delay <= SlowDelay:
		*since = time.Time{}
	case since.IsZero():
		*since = now
	case now.Sub(*since) >= standingTime:
		half := min(t.writes, cmp.Or(t.limit, mostWrites)) / 2
		t.limit = max(half, int(mildWrites*SlowDelay/delay), leastWrites)
		excess := max(float64(delay)/float64(sharedDelay), 1)
		t.price = int(callsPerWrite * excess * excess)
		t.changed, *since = now, now
	}
}

// NoteCalls counts calls of any class that have just arrived.
func (t *Throttle) NoteCalls(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.limit > 0 {
		t.calls = min(t.calls+n, mostPasses*callsPerWrite)
	}
}

// Strained reports whether reads have just had to wait, however briefly.
func (t *Throttle) Strained() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.strained) < strainedFor
}

// A Delay grades how long reads have waited.
type Delay int

// The grades.
const (
	NoDelay      Delay = iota
	NoticedDelay       // more of it would make them late
	LongDelay          // twice that, which has made some late
)

// DelaySince returns the worst delay of reads since then. throughPeer is for a replica whose
// reads a peer answers. After their index they wait there too, so they may take twice as long.
func (t *Throttle) DelaySince(then time.Time, throughPeer bool) (worst Delay) {
	t.mu.Lock()
	defer t.mu.Unlock()
	inSockets, afterIndex := t.delayed[InSockets][:], t.delayed[AfterIndex][:]
	if throughPeer {
		afterIndex = afterIndex[1:]
	}
	for worst < LongDelay && (inSockets[worst].After(then) || afterIndex[worst].After(then)) {
		worst++
	}
	return worst
}

// NoteHeld takes how long a client has been left without a connection on purpose, until now.
func (t *Throttle) NoteHeld(delay time.Duration, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held, t.released = delay, now
}

// BeginWrite counts a write until EndWrite, or reports that it must be refused.
func (t *Throttle) BeginWrite(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.slowSince[InSockets].IsZero() && now.Sub(t.lastSlow) <= shortFor {
		t.changed = now // a long lap has yet to tell whether the queue still stands
	}
	// The wait is twice as long after a cut, so that a queue that still stands cuts again first.
	for t.limit > 0 && now.Sub(t.changed) >= 2*standingTime {
		t.changed = t.changed.Add(standingTime)
		if t.limit += t.limit / 4; t.limit > mostWrites {
			t.limit = 0
		}
	}
	if t.limit > 0 && t.writes >= t.limit {
		if t.calls < t.price {
			return false
		}
		t.calls -= t.price
	}
	t.writes++
	return true
}

// EndWrite follows a BeginWrite that succeeded.
func (t *Throttle) EndWrite() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writes--
}

// SocketDelay returns how long the reads that are taken now may have waited in their
// sockets, or for them. It takes two slow laps, since a pause of the process makes one.
func (t *Throttle) SocketDelay(now time.Time) (delay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.lastSlow) <= shortFor {
		delay = min(t.laps[0], t.laps[1])
	}
	return delay + t.absence(now)
}

// Absence returns the part of SocketDelay that was imposed on purpose.
func (t *Throttle) Absence(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.absence(now)
}

func (t *Throttle) absence(now time.Time) time.Duration {
	if now.Sub(t.released) > heldFor {
		return 0
	}
	return t.held
}

// RefusalPause returns how long to keep back the refusal of reads that arrived then.
// Clients with nowhere else to go ask again every 25 ms, and would take the
// processor that the replica needs to catch up.
func (t *Throttle) RefusalPause(arrived, now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.lastSlow) > shortFor {
		return 0
	}
	return max(refusalDelay-now.Sub(arrived), 0)
}
