package rpc

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// absence is how long a client that was sent away has to do without this endpoint.
const absence = time.Second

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

// take reports whether a new connection is, as far as its host can tell, that of an absentee.
func (a *absentees) take(client net.Addr) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	host := hostOf(client)
	if a.byHost[host] == 0 || time.Now().After(a.until) {
		return false
	}
	a.byHost[host]--
	return true
}

// SendAway takes this endpoint out of the client's turn for a moment. Only [Options.Check] may call it.
// A gRPC client that is told to go away connects again at once, but makes no call
// there until it has been greeted. Its open streams go on.
func (s *Stream) SendAway() {
	if c := s.conn; c.phase == serving {
		c.server.absentees.add(c.sock.remote)
		c.warnOfShutdown()
	}
}
