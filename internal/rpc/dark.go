package rpc

import (
	"time"

	"golang.org/x/sys/unix"
)

// A client whose machine goes dark closes nothing. TCP's keep-alives find that out on an idle connection. But
// once there is data on its way, Linux repeats it for about 15 minutes, and the client's streams keep their memory.
//
// TCP_USER_TIMEOUT would shorten that, but it also ends the connection of a live client that
// has stopped reading. Such a client must only wait. So the sweep asks the kernel instead.

// delivery is what the last look at a socket found.
type delivery struct {
	lookedAt time.Time
	// awaited is set if data was on its way, which the client had room for.
	awaited bool
	// segmentsIn counts all that has come from the client, acknowledgements included.
	segmentsIn uint32
}

// wentDark reports whether data has been on its way for darkTime, and nothing at all has come back.
// It makes at most one system call in that time, and none for an idle connection.
func (c *conn) wentDark(now time.Time) bool {
	fd, polled := c.sock.fd.(*polledFD)
	before := c.delivery
	idle := !before.awaited && c.lastWrite.Before(before.lookedAt)
	if !polled || idle || now.Sub(before.lookedAt) < darkTime {
		return false
	}
	c.delivery = delivery{lookedAt: now}
	info, err := unix.GetsockoptTCPInfo(fd.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // as for a Unix socket
		return false
	}
	c.delivery.awaited = info.Unacked > 0 && info.Snd_wnd > 0
	c.delivery.segmentsIn = info.Segs_in
	return before.awaited && c.delivery.awaited && before.segmentsIn == info.Segs_in
}
