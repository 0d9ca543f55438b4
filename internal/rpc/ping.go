package rpc

import (
	"time"

	"golang.org/x/net/http2"
)

// A grpc-go client measures bandwidth with a ping whenever it receives data
// and has no such ping outstanding. With small replies that is once per call,
// which doubles our system calls. So the answer to that one ping waits until
// there is traffic worth measuring. All other pings are answered at once.
// probeBytes is the traffic that releases a held answer. The client sends a
// window update at about this point anyway.
const probeBytes = 16 << 10

var (
	bandwidthProbe = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
	drainPing      = [8]byte{'d', 'r', 'a', 'i', 'n'}
	quietPing      = [8]byte{'q', 'u', 'i', 'e', 't'}
	echoPing       = [8]byte{'e', 'c', 'h', 'o'}
)

type pingState struct {
	heldSince time.Time // zero unless the answer to a probe is held
	sent      int       // data bytes since the last answer to a probe
	askedAt   time.Time // when we last pinged a silent client
	echo      *echo     // on its way, or nil
}

func (c *conn) onPing(f *http2.PingFrame) {
	switch {
	case f.IsAck():
		switch f.Data {
		case drainPing:
			c.startDraining()
		case echoPing:
			c.onEcho()
		}
	case f.Data != bandwidthProbe || !c.ping.heldSince.IsZero():
		c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
	case c.ping.sent >= probeBytes:
		c.answerProbe()
	default:
		c.ping.heldSince = c.parser.now
		c.sock.fd.acknowledge()
	}
}

// answerProbeIfDue is called before each frame of data. With the answer first,
// the client's next probe and its window update share a packet.
func (c *conn) answerProbeIfDue(data int) {
	if !c.ping.heldSince.IsZero() && (c.ping.sent+data >= probeBytes || c.lastRead.Sub(c.ping.heldSince) > probeRide) {
		c.answerProbe()
	}
}

func (c *conn) answerProbe() {
	c.ping.heldSince, c.ping.sent = time.Time{}, 0
	c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, bandwidthProbe[:])
}

func (c *conn) tickPings(now time.Time) {
	if !c.ping.heldSince.IsZero() && now.Sub(c.ping.heldSince) > probeHold {
		c.answerProbe()
	}
	if c.ping.askedAt.After(c.lastRead) {
		if now.Sub(c.ping.askedAt) > pingTimeout {
			c.close()
		}
	} else if now.Sub(c.lastRead) > quietTime {
		c.ping.askedAt = now
		c.writeFrame(http2.FramePing, 0, 0, quietPing[:])
	}
}
