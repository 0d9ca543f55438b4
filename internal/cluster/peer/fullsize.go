package peer

import (
	"context"
	"crypto/rand"
	"time"
)

// fullPacket is more than a jumbo frame holds.
const fullPacket = 10 << 10

// TakesCalls reports whether a peer answers a new connection's ping that fills a packet each way, as quickly as it must answer
// a call. The ping has a connection of its own, since nothing passes a packet that is lost for good.
func (n *Network) TakesCalls(ctx context.Context, to Address) bool {
	ctx, cancel := context.WithTimeout(ctx, n.Stretch(to, silentProbes*probeGap, dialTrips+2))
	defer cancel()
	conn, err := n.Dial(ctx, to, Calls)
	if err != nil {
		return false
	}
	calls := newCallConn(conn)
	defer calls.outbox.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	padding := make([]byte, fullPacket)
	rand.Read(padding) // so that nothing on the way can compress it
	calls.notify(message{kind: kindPing, body: padding})
	reply, err := calls.receive()
	return err == nil && reply.kind == kindPong
}

// CallsFail reports whether a connection for calls to a peer has just ended in silence, or in a failed dial.
func (n *Network) CallsFail(to Address) bool {
	from, lately := n.options.Identity(), n.Stretch(to, silentProbes*probeGap, 0)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, urgent := range []bool{false, true} {
		if l := n.links[linkKey{from, to, urgent}]; l != nil && time.Since(l.lastFailure()) < lately {
			return true
		}
	}
	return false
}

// lastFailure returns when this link or the one before it found the peer down, if either did.
func (l *link) lastFailure() time.Time {
	if ended, down := l.fate(); down {
		return ended
	} else if l.suspect {
		return l.started
	}
	return time.Time{}
}
