package sim

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// clientLatency is one way. No fault touches a client's link.
	clientLatency = 50 * time.Microsecond
	// TCP sends a lost SYN again after synResend, and lost data after dataResend, doubling each time.
	synResend  = time.Second
	dataResend = 200 * time.Millisecond
	// keepAliveLimit is when TCP's keep-alive finds that the other end has gone without a word.
	keepAliveLimit = 30 * time.Second
)

// network is TCP between machines. One lock guards all of it.
type network struct {
	dice    *dice
	latency time.Duration // one way, between machines

	mu        sync.Mutex
	names     map[string]netip.Addr
	owners    map[netip.Addr]*machine
	listeners map[netip.AddrPort]*listener
	wires     map[[2]*machine]*wire
	conns     []*conn // the ends that are open
	lastPort  uint16  // that a connection came from
}

// wire is one direction between two machines.
type wire struct {
	cluster.Link
	loss     float64 // the share of packets that are lost
	noDials  bool    // a firewall lets only the other end open connections
	cutSince time.Time
	freeAt   time.Time // when it has sent all that it was given
}

func newNetwork(dice *dice, latency time.Duration) *network {
	return &network{
		dice: dice, latency: latency, names: map[string]netip.Addr{}, owners: map[netip.Addr]*machine{},
		listeners: map[netip.AddrPort]*listener{}, wires: map[[2]*machine]*wire{},
	}
}

// update changes the network, and has every connection look at it again.
func (n *network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	for _, c := range slices.Clone(n.conns) {
		c.reconsider()
	}
}

func (n *network) wire(from, to *machine) *wire {
	pair := [2]*machine{from, to}
	if n.wires[pair] == nil {
		n.wires[pair] = new(wire)
	}
	return n.wires[pair]
}

func (n *network) setLink(from, to *machine, link cluster.Link) {
	n.update(func() {
		w := n.wire(from, to)
		if w.Cut != link.Cut {
			w.cutSince = time.Now()
		}
		w.Link, w.freeAt = link, time.Time{}
	})
}

func (n *network) setLoss(from, to *machine, share float64) {
	n.update(func() { n.wire(from, to).loss = share })
}

// assign gives a machine an address, and a name for it.
func (n *network) assign(m *machine, address netip.Addr, name string) {
	n.update(func() { n.owners[address], n.names[name] = m, address })
}

// reassign gives a machine the address in a peer URL that another has had.
func (n *network) reassign(m *machine, url string) {
	parsed, _ := peer.ParseURL(url) // newAddress made it
	n.update(func() {
		address, err := netip.ParseAddr(parsed.Hostname())
		if err != nil {
			address = n.names[parsed.Hostname()]
		}
		n.owners[address] = m
	})
}

// travelTime returns how long a packet takes now, with its resends.
func (n *network) travelTime(from, to *machine, resend time.Duration) time.Duration {
	if from.isClient || to.isClient {
		return clientLatency
	}
	w := n.wire(from, to)
	took := n.dice.around(n.latency) + w.Delay
	for ; w.loss > 0 && resend < 2*synResend && n.dice.chance(w.loss); resend *= 2 {
		took += resend
	}
	return took
}

// drop closes a dead process's sockets. If it lost power, nobody is told.
func (n *network) drop(p *process, silently bool) {
	n.update(func() {
		for _, l := range n.listeners {
			if l.process == p {
				l.shut()
			}
		}
		for _, c := range slices.Clone(n.conns) {
			if c.process == p {
				c.shut(silently)
			}
		}
	})
}

// sockets implements peer.Sockets for one process.
type sockets struct {
	*network
	process *process
}

func (s sockets) Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	wait.Sleep(ctx, s.dice.around(2*s.latency))
	s.mu.Lock()
	defer s.mu.Unlock()
	if address, ok := s.names[strings.ToLower(host)]; ok {
		return []netip.Addr{address}, nil
	}
	return nil, &net.DNSError{Name: host, Err: "no such host", IsNotFound: true}
}

func (s sockets) Listen(address string) (net.Listener, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if host, port, _ := net.SplitHostPort(address); s.names[host].IsValid() {
		address = net.JoinHostPort(s.names[host].String(), port)
	}
	at, err := netip.ParseAddrPort(address)
	switch {
	case err != nil:
		return nil, err
	case !s.process.alive():
		return nil, errDead
	case s.owners[at.Addr()] != s.process.machine:
		return nil, syscall.EADDRNOTAVAIL
	case s.listeners[at] != nil:
		return nil, syscall.EADDRINUSE
	}
	s.listeners[at] = &listener{sockets: s, address: at, arrival: wait.NewSignal()}
	return s.listeners[at], nil
}

func (s sockets) Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, os.ErrDeadlineExceeded)
	defer cancel()
	for resend := synResend; ; resend *= 2 {
		s.process.awaitResume()
		roundTrip, answered := s.sendSYN(to)
		if !answered {
			roundTrip = resend
		}
		if !wait.Sleep(ctx, roundTrip) {
			return nil, context.Cause(ctx)
		}
		if answered {
			return s.connect(to)
		}
	}
}

func (s sockets) sendSYN(to netip.AddrPort) (roundTrip time.Duration, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	here, there := s.process.machine, s.owners[to.Addr()]
	if there == nil || !here.isClient && (there.dark || there.firewalled) || s.wire(here, there).noDials ||
		s.wire(here, there).Cut == cluster.BlackHole || s.wire(there, here).Cut == cluster.BlackHole {
		return 0, false
	}
	return s.travelTime(here, there, synResend) + s.travelTime(there, here, synResend), true
}

func (s sockets) connect(to netip.AddrPort) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.listeners[to]
	if l == nil || !s.process.alive() || s.wire(s.process.machine, l.process.machine).Cut == cluster.Reset {
		return nil, syscall.ECONNREFUSED
	}
	s.lastPort++
	near, far := s.newConn(s.process, netip.AddrPortFrom(s.process.machine.address, s.lastPort)), s.newConn(l.process, to)
	near.far, far.far = far, near
	l.backlog = append(l.backlog, far)
	l.arrival.Raise()
	return near, nil
}

type listener struct {
	sockets
	address netip.AddrPort
	backlog []*conn
	closed  bool
	arrival wait.Signal
}

func (l *listener) Accept() (net.Conn, error) {
	for ; ; <-l.arrival {
		l.process.awaitResume()
		if c, err := l.take(); c != nil || err != nil {
			return c, err
		}
	}
}

func (l *listener) take() (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, net.ErrClosed
	} else if len(l.backlog) == 0 {
		return nil, nil
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shut()
	for _, c := range l.backlog {
		c.shut(false)
	}
	return nil
}

func (l *listener) shut() {
	if !l.closed {
		l.closed = true
		delete(l.listeners, l.address)
		l.arrival.Raise()
	}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
