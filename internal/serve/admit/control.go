package admit

import (
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cores"
)

// ErrOverloaded refuses a call that has had no effect. Clients do not retry it, so it adds no load.
var ErrOverloaded = rpctypes.ErrGRPCRequestTooManyRequests

const (
	// What a pass has found holds for passMemory.
	passMemory = 100 * time.Millisecond
	// For shortFor after the sockets were slow, a read is refused no sooner than refusalDelay.
	shortFor     = 2 * time.Second
	refusalDelay = 150 * time.Millisecond
)

// A Control is one replica's state of overload. The front end and the read path tell it how
// long reads wait, and it says what gives way. Its zero value is for a replica with no cluster.
type Control struct {
	Cluster Cluster

	writes throttle
	rounds roundTimes
	// slowPass is the last pass that found requests queueing, and lastSlow when one last found them slow.
	slowPass atomic.Pointer[notedPass]
	lastSlow atomic.Pointer[time.Time]
}

type notedPass struct {
	at  time.Time
	age time.Duration
}

// NotePass takes what the calls of a pass had been through when it ended.
func (c *Control) NotePass(w Wait, now time.Time) {
	c.writes.note(inSockets, w.Age, now)
	if w.Age < cores.QueueingWait {
		return
	}
	pass := &notedPass{now, w.Age}
	c.slowPass.Store(pass)
	if w.Age > SlowDelay {
		c.lastSlow.Store(&pass.at)
	}
	if w.Late {
		w.Age = max(w.Age, SocketLimit) // which is what the last in the queue will have waited
	}
	cores.NoteWait(w.Age, now)
}

// SocketWait returns how long the reads that are being taken may have waited in their sockets, or zero if not for long.
func (c *Control) SocketWait() time.Duration {
	if pass := c.slowPass.Load(); pass != nil && time.Since(pass.at) < passMemory {
		return pass.age
	}
	return 0
}

// NoteDelay takes how long a round's reads waited for their answers once it had its index.
func (c *Control) NoteDelay(delay time.Duration) { c.writes.note(afterIndex, delay, time.Now()) }

// BeginWrite counts a write until EndWrite, or refuses it.
func (c *Control) BeginWrite() error {
	if !c.writes.begin(time.Now()) {
		return ErrOverloaded
	}
	return nil
}

// EndWrite follows a BeginWrite that succeeded.
func (c *Control) EndWrite() { c.writes.end() }

// Refusal returns the error for a read that failed for want of other replicas.
func (c *Control) Refusal(why error) error {
	if c.Congested() {
		return ErrOverloaded
	}
	return why
}

// RefusalPause returns how long to keep back the refusal of reads that were taken then.
// Clients with nowhere else to go ask again every 25 ms, and would take the
// processor that the replica needs to catch up.
func (c *Control) RefusalPause(taken time.Time) time.Duration {
	if slow := c.lastSlow.Load(); slow == nil || time.Since(*slow) > shortFor {
		return 0
	}
	return max(refusalDelay-time.Since(taken)-c.SocketWait(), 0)
}
