package rpc

import (
	"time"

	"golang.org/x/net/http2"
)

// A grpc-go client measures bandwidth with a ping whenever it receives data
// and has no such ping outstanding. With small replies that is once per call,
// which doubles our system calls. So the answer to that one ping waits until
// there is traffic worth measuring. All other pings are answered at once.
const (
	// probeBytes is the traffic that releases a held answer. The client sends a
	// window update at about this point anyway.
	probeBytes = 16 << 10
	// After probeRide the answer goes with the next data, and after probeHold by itself.
	probeRide = 20 * time.Second
	probeHold = 30 * time.Second
)

var (
	bandwidthProbe = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
	drainPing      = [8]byte{'d', 'r', 'a', 'i', 'n'}
	quietPing      = [8]byte{'q', 'u', 'i', 'e', 't'}
)

// A pinger answers a connection's pings, and pings a client that has fallen silent. Its methods need conn.mu.
type pinger struct {
	heldSince time.Time // zero unless the answer to a probe is held
	sent      int       // data bytes since the last answer to a probe
	askedAt   time.Time // when we last pinged a silent client
}

func (p *pinger) onPing(c *conn, f *http2.PingFrame) {
	switch {
	case f.IsAck():
		if f.Data == drainPing {
			c.startDraining()
		}
	case f.Data != bandwidthProbe || !p.heldSince.IsZero():
		c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
	case p.sent >= probeBytes:
		p.answerProbe(c)
	default:
		p.heldSince = c.parser.now
		c.sock.fd.acknowledge()
	}
}

// answerProbeIfDue is called before each frame of data. With the answer first,
// the client's next probe and its window update share a packet.
func (p *pinger) answerProbeIfDue(c *conn, data int) {
	if !p.heldSince.IsZero() && (p.sent+data >= probeBytes || c.lastRead.Sub(p.heldSince) > probeRide) {
		p.answerProbe(c)
	}
}

func (p *pinger) answerProbe(c *conn) {
	p.heldSince, p.sent = time.Time{}, 0
	c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, bandwidthProbe[:])
}

func (p *pinger) tick(c *conn, now time.Time) {
	if !p.heldSince.IsZero() && now.Sub(p.heldSince) > probeHold {
		p.answerProbe(c)
	}
	if p.askedAt.After(c.lastRead) {
		if now.Sub(p.askedAt) > pingTimeout {
			c.close()
		}
	} else if now.Sub(c.lastRead) > quietTime {
		p.askedAt = now
		c.writeFrame(http2.FramePing, 0, 0, quietPing[:])
	}
}
