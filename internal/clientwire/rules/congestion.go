package rules

import (
	"sync/atomic"
	"time"
)

const (
	// congestedPatience is how much longer a replica may be silent, on average, while all of them are slow.
	congestedPatience = 4 * time.Second
	// congestionLasts is how long one late answer is taken as a sign of that.
	congestionLasts = 30 * time.Second
)

// Congestion is what a client has learnt from its false alarms. If a silent replica speaks again before any other has
// answered a dial, then the network or the whole cluster is slow. A move gains nothing then, and a fleet's probes,
// hedges and dials would keep it slow. See journal/decisions/development/a-fleet-on-our-own-client.md.
type Congestion struct {
	seen atomic.Pointer[time.Time]
}

// NoteAnswer takes the time for which a replica was under suspicion, before it spoke and so kept its client.
func (c *Congestion) NoteAnswer(after, idleProbe time.Duration) {
	if after > ProbeTicks*ProbeTick && idleProbe > eagerProbe {
		now := time.Now()
		c.seen.Store(&now)
	}
}

// Present reports whether the client should hedge nothing.
func (c *Congestion) Present() bool {
	seen := c.seen.Load()
	return seen != nil && time.Since(*seen) < congestionLasts
}

// Patience is how long to wait before a probe, or before one more dial. It is zero unless there is congestion.
func (c *Congestion) Patience() time.Duration {
	if !c.Present() {
		return 0
	}
	return Spread(congestedPatience)
}
