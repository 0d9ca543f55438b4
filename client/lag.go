package client

// On a congested network every replica seems silent. A client that then dialled and moved would get nowhere, and a
// fleet of them would keep the network full. So silence is measured against the lag that two replicas have in common.
// One slow replica never makes the client more patient, and one prompt answer ends the patience.
//
// Learning that must be cheap too: one handshake from each client can fill a thin link for a minute. But a kernel
// answers a dial however busy its replica is. So a dial that is slow already there goes no further: see vetDial.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

var errCongested = errors.New("the network is congested")

type lag struct {
	// common is the lesser of the two round trips, or zero if that is prompt.
	common atomic.Int64

	mu sync.Mutex
	// own is the newest round trip to the endpoint in use, and other that to any other, beyond their distances.
	inUse      *endpoint
	own, other time.Duration
}

func (g *lag) get() time.Duration { return time.Duration(g.common.Load()) }

// notePing takes the time of a call that waits for nothing but the network and the replica's processors.
func (g *lag) notePing(to *endpoint, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if to == g.inUse {
		g.own = took - to.distance()
	} else {
		g.other = took - to.distance()
	}
	common := min(g.own, g.other, rules.LongestLag)
	if common < rules.SuspectAfter {
		common = 0
	}
	g.common.Store(int64(common))
}

// noteAnswer takes the time of any other call, which can show only that the network is quick.
func (g *lag) noteAnswer(to *endpoint, took time.Duration) {
	if g.get() > 0 && took-to.distance() < rules.SuspectAfter {
		g.notePing(to, took)
	}
}

// moveTo follows the dial of the endpoint that is now in use.
func (g *lag) moveTo(next *endpoint) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if next != g.inUse {
		g.inUse, g.own, g.other = next, g.other, g.own
	}
}

// distance is the time of the quickest dial, or zero before the first.
func (e *endpoint) distance() time.Duration {
	if quickest := e.quickestDial.Load(); quickest != nil {
		return *quickest
	}
	return 0
}

// noteHang takes the time of a dial that has had no answer, which would have taken longer still.
func (p *pool) noteHang(to *endpoint, took time.Duration) {
	p.mu.Lock()
	current := p.current
	p.mu.Unlock()
	p.lag.notePing(to, took)
	if current != nil && p.lag.get() > 0 && !current.pinging.Load() { // the trouble may have ended while the dial hung
		go func() { _, _ = current.ping(current.open) }() // which notes its own time
	}
}

// vetDial comes before the handshake of a dial that took so long. It refuses a second link if the first is as slow.
func (p *pool) vetDial(ctx context.Context, to *endpoint, took time.Duration) error {
	p.mu.Lock()
	current := p.current
	p.mu.Unlock()
	if current != nil && took >= 2*current.endpoint.distance()+rules.SuspectAfter {
		ctx, cancel := context.WithTimeout(ctx, min(8*(took-current.endpoint.distance()), 3*rules.LongestLag))
		defer cancel()
		began := time.Now()
		_, err := current.ping(ctx)
		slow := time.Since(began) >= current.endpoint.distance()+rules.SuspectAfter
		if slow && current.silence() < took+time.Since(began) { // so it is neither dark, nor only nearer than the other
			if err != nil {
				p.lag.notePing(current.endpoint, time.Since(began))
			}
			p.lag.notePing(to, took)
			return errCongested
		}
	}
	// The limit is for a lost packet or a slow look-up.
	took = min(took, rules.LongestRoundTrip)
	if to.quickestDial.Load() == nil || took < to.distance() {
		to.quickestDial.Store(&took)
	}
	return nil
}
