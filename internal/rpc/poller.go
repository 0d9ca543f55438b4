package rpc

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Waking a thread costs more than serving a small call. So while requests
// arrive from many clients, a poller stops listening and collects them once
// per pacePeriod instead. A client that sends call after call would lose
// throughput to that delay, so it turns pacing off.
const (
	pacePeriod = 2 * time.Millisecond
	// paceRest is how long pacing stays off after an eager client's request.
	paceRest = 10 * time.Millisecond
	// A client is eager after eagerStreak requests, each within eagerGap of other traffic.
	// The gap allows for a client that takes several servers in turn, and the
	// streak is too long to happen by chance.
	eagerGap    = 30 * time.Millisecond
	eagerStreak = 8
)

// longPass is how long a poller may work before it lets the handlers have a turn.
const longPass = time.Millisecond

// poller reads from its share of the connections, on one goroutine.
type poller struct {
	*gate  // its sockets are level-triggered
	events [256]unix.EpollEvent
	parser parser
	laps   lapTimer

	mu    sync.Mutex
	conns map[int]*conn
}

func newPoller() (*poller, error) {
	g, err := newGate()
	if err != nil {
		return nil, err
	}
	p := &poller{gate: g, conns: map[int]*conn{}}
	p.parser.init()
	return p, nil
}

// run serves until the gate is interrupted.
func (p *poller) run(burst func(read func())) {
	var (
		n             int
		lastPass, due time.Time
	)
	ready := func(uintptr) bool {
		if p.muted && time.Now().Before(due) {
			return false
		}
		if n = p.collect(p.events[:]); n == 0 {
			p.unmute()
		}
		return n > 0
	}
	serve := func() { p.serve(p.events[:n]) }
	for p.await(ready) {
		now := time.Now()
		more := n == len(p.events)
		p.parser.now, p.parser.refusing = now, p.laps.beginPass(now)
		if p.muted {
			burst(serve)
		} else {
			serve()
		}
		if !p.parser.refusing && (more || time.Since(now) > longPass) {
			runtime.Gosched() // let the handlers keep up
		}
		p.laps.endPass(time.Now(), n, p.count(), more)

		busy := now.Sub(lastPass) < 2*pacePeriod
		lastPass, due = now, now.Add(pacePeriod)
		if busy && !more && now.Sub(p.parser.lastEager) > paceRest {
			p.muteFor(time.Until(due))
		} else {
			p.unmute()
		}
	}
}

func (p *poller) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.conns)
}

func (p *poller) serve(events []unix.EpollEvent) {
	for _, event := range events {
		p.mu.Lock()
		c := p.conns[int(event.Fd)]
		p.mu.Unlock()
		// An event may outlive its connection and reach the next one with that
		// descriptor, which then finds nothing to read.
		if c != nil {
			c.takeTurn()
		}
	}
}

func (p *poller) add(fd int, c *conn) error {
	p.mu.Lock()
	p.conns[fd] = c
	p.mu.Unlock()
	return epollControl(p.sockets, unix.EPOLL_CTL_ADD, fd, c.awaited)
}

func (p *poller) remove(fd int) {
	// Closing alone would not do it while a forked child shares the socket.
	_ = epollControl(p.sockets, unix.EPOLL_CTL_DEL, fd, 0) // fails only if add did
	p.mu.Lock()
	delete(p.conns, fd)
	p.mu.Unlock()
}

func (p *poller) snapshot() []*conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.AppendSeq(make([]*conn, 0, len(p.conns)), maps.Values(p.conns))
}
