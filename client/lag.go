package client

// On a congested network every replica seems silent. A client that then dialled and moved would get nowhere, and a
// fleet of them would keep the network full. So silence is measured against the lag that two replicas have in common.
// One slow replica never makes the client more patient, and one prompt answer ends the patience.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

type lag struct {
	// common is the lesser of the two, or zero if that is prompt.
	common atomic.Int64

	mu sync.Mutex
	// latest and other are the newest round trips to two different endpoints.
	latest, other roundTrip
}

type roundTrip struct {
	to   *endpoint
	took time.Duration
}

func (g *lag) get() time.Duration { return time.Duration(g.common.Load()) }

// notePing takes the time of a call that waits for nothing but the network and the replica's processors.
func (g *lag) notePing(to *endpoint, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if to != g.latest.to {
		g.other = g.latest
	}
	g.latest = roundTrip{to, took}
	common := min(g.latest.took, g.other.took, rules.LongestLag)
	if common < rules.SuspectAfter {
		common = 0
	}
	g.common.Store(int64(common))
}

// noteAnswer takes the time of any other call, which can show only that the network is quick.
func (g *lag) noteAnswer(to *endpoint, took time.Duration) {
	if took < rules.SuspectAfter && g.get() > 0 {
		g.notePing(to, took)
	}
}
