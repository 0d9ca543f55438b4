package rpc

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// absentees are the clients that have just been sent away, and have yet to connect again.
type absentees struct {
	mu     sync.Mutex
	byHost map[netip.Addr]int
	until  time.Time // when all are forgotten, since some never connect
}

func hostOf(client net.Addr) (host netip.Addr) {
	if tcp, ok := client.(*net.TCPAddr); ok {
		host = tcp.AddrPort().Addr()
	}
	return host
}

func (a *absentees) add(client net.Addr) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Now().After(a.until) {
		a.byHost = map[netip.Addr]int{}
	}
	a.byHost[hostOf(client)]++
	a.until = time.Now().Add(absence)
}

// take returns what is left of the absence, if a new connection is, as far as its host can tell, that of an absentee.
func (a *absentees) take(client net.Addr) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	host := hostOf(client)
	if a.byHost[host] == 0 || time.Now().After(a.until) {
		return 0
	}
	a.byHost[host]--
	return time.Until(a.until)
}

// SendAway takes this endpoint out of the client's turn for a moment, after a delay and if that is still
// wanted. Of several delays the first of the longest counts. Only [Options.Check] may call it.
// A gRPC client that is told to go away connects again at once, but makes no call
// there until it has been greeted. Its open streams go on.
func (s *Stream) SendAway(delay time.Duration, wanted func() bool) {
	c := s.conn
	if delay <= c.awayDelay {
		return
	}
	c.awayDelay = delay
	time.AfterFunc(delay, func() {
		goes := wanted()
		c.mu.Lock()
		defer c.unlock()
		if c.awayDelay != delay {
			return
		}
		if c.awayDelay = 0; goes && c.phase == serving {
			c.server.absentees.add(c.sock.remote)
			c.warnOfShutdown()
		}
	})
}

// EndAndSendAway is End and then SendAway, for a handler.
func (s *Stream) EndAndSendAway(err error, delay time.Duration, wanted func() bool) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.end(err)
	s.SendAway(delay, wanted)
}

// GiveBack is SendAway with no delay. It returns the error with which [Options.Check] has gRPC send the call to another endpoint.
func (s *Stream) GiveBack() error {
	c := s.conn
	if c.phase == serving {
		c.server.absentees.add(c.sock.remote)
		c.warnOfShutdown()
	}
	return c.server.opts.NotTaken
}

// GiveBackLater is GiveBack for a handler, whose call must have had no effect.
func (s *Stream) GiveBackLater() error {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	return s.GiveBack()
}
