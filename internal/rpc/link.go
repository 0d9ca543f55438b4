package rpc

// A stream that offers its messages sends them only as the machine's link has room: see package uplink.
// While it waits it is out of its connection's queue, as if its window were shut, so the connection's replies pass it.

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/rpc/uplink"
)

// links are the server's windows on its link. Streams that are current have their own, so no backlog holds them up.
type links struct{ large, small *uplink.Link }

// linkState is a stream's standing with the link.
type linkState struct {
	via      *uplink.Lane // nil if it need not ask
	small    bool         // via is for small writes
	waiting  bool         // for a turn
	admitted int          // bytes that it may write without asking
}

// A routedFD is a descriptor that can tell what has become of its output.
type routedFD interface {
	// unacknowledged returns how many of the bytes that it has taken the other end has yet to confirm.
	unacknowledged() int
	// path is [uplink.Conn.Path].
	path() (roundTrip time.Duration, stuck bool)
}

func onAnotherMachine(client, server net.Addr) bool {
	remote, _ := client.(*net.TCPAddr)
	local, _ := server.(*net.TCPAddr)
	return remote != nil && local != nil && !remote.IP.IsLoopback() && !remote.IP.Equal(local.IP)
}

// chooseLink follows each offer. It was large if it had to leave something out, too.
func (p *pipe) chooseLink(large bool) {
	c := p.conn
	fd, routed := c.sock.fd.(routedFD)
	if p.link.waiting || !c.usesLink || !routed || c.phase == closed || p.link.small && !large {
		return // a small write is not worth asking the kernel again
	}
	link := c.server.links.small
	if large {
		link = c.server.links.large
	}
	roundTrip, _ := fd.path()
	p.link.via, p.link.small = link.LaneAt(roundTrip), !large
}

// linkAdmits reports whether the stream may write some of so many bytes now. If not, it gets a turn later.
func (p *pipe) linkAdmits(bytes int) bool {
	if p.link.waiting {
		return false
	}
	if p.link.via == nil || p.link.admitted > 0 {
		return true
	}
	w := p.nextWrite(bytes)
	if p.link.via.Admit(w, (*linkWaiter)(p)) {
		p.link.admitted = w.Bytes
		return true
	}
	p.link.waiting = true
	p.conn.awaitingLink++
	return false
}

func (p *pipe) nextWrite(bytes int) uplink.Write {
	c := p.conn
	offset := c.sock.taken + int64(len(c.sock.unsent))
	if c.out != nil {
		offset += int64(len(c.out.bytes))
	}
	bytes = min(bytes, writeSize, p.link.via.MostWrite(), p.window, c.window)
	return uplink.Write{Conn: (*linkConn)(c), Offset: offset, Bytes: bytes}
}

// linkWaiter is a pipe as an [uplink.Waiter].
type linkWaiter pipe

func (w *linkWaiter) TakeTurn() {
	p, c := (*pipe)(w), w.conn
	c.mu.Lock()
	defer c.unlock()
	p.link.waiting = false
	c.awaitingLink--
	c.wasCharged = false // the wait was not the client's doing
	if write := p.nextWrite(len(p.unsent)); write.Bytes > 0 {
		p.link.via.Note(write)
		p.link.admitted = write.Bytes
	}
	p.joinQueue()
	if !c.inTurn {
		c.flush()
	}
}

// Probe leaves the last byte of a message to a turn, which also wakes its sender.
func (w *linkWaiter) Probe() (_ uplink.Write, sent bool) {
	p, c := (*pipe)(w), w.conn
	c.mu.Lock()
	defer c.unlock()
	if !p.link.waiting || len(p.unsent) < 2 || p.window <= 0 || c.phase >= closing || !c.hasRoom() {
		return uplink.Write{}, false
	}
	write := p.nextWrite(1)
	p.unsent = p.unsent[p.writeData(p.unsent[:1]):]
	if !c.inTurn {
		c.flush()
	}
	return write, true
}

// linkConn is a connection as an [uplink.Conn].
type linkConn conn

func (c *linkConn) Acknowledged() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase == closed {
		return 0
	}
	return c.sock.taken - int64(c.sock.fd.(routedFD).unacknowledged())
}

func (c *linkConn) Path() (roundTrip time.Duration, stuck bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase == closed {
		return 0, true
	}
	return c.sock.fd.(routedFD).path()
}

// unacknowledged is zero if the kernel will not say, so that nothing waits.
func (f *polledFD) unacknowledged() int {
	bytes, _ := unix.IoctlGetInt(f.fd, unix.SIOCOUTQ)
	return bytes
}

func (f *polledFD) path() (roundTrip time.Duration, stuck bool) {
	info, err := unix.GetsockoptTCPInfo(f.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, true
	}
	return time.Duration(info.Min_rtt) * time.Microsecond, info.Unacked == 0 && info.Snd_wnd < info.Snd_mss
}

func (f *simulatedFD) unacknowledged() int         { return f.Unacknowledged() }
func (f *simulatedFD) path() (time.Duration, bool) { return 0, false }
