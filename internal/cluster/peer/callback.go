package peer

// A member that cannot be dialled can still be reached if it has a connection
// to this one. It is sent a ticket on that connection, dials, and shows the
// ticket. The two ends then change roles, and the usual handshake follows.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// Notice is what the listening end of a one-way connection sends back. The first
// release reads and drops these.
type Notice struct {
	// Ticket, if not empty, asks for a call back.
	Ticket string `json:",omitempty"`
	// Sightings are the members that the sender hears from.
	Sightings []Sighting `json:",omitempty"`
	// RoundTrip is the sender's measure of the way between the two. A replica that
	// starts on a full network would take the queues for distance without it.
	RoundTrip time.Duration `json:",omitempty"`
}

// Sighting is where a member says that it can be dialled.
type Sighting struct {
	Member   uint64
	PeerURLs []string
	// Since is an index at which it was a member.
	Since uint64
}

const maxTicket = 64

var errNoTicket = errors.New("nobody waits for this call back")

// callbacks holds the dials that wait for a call back, by ticket.
type callbacks struct {
	mu      sync.Mutex
	waiting map[string]callback
}

type callback struct {
	from   Identity
	socket chan net.Conn
}

// await asks for a call back on inbound, and returns its socket.
func (c *callbacks) await(ctx context.Context, inbound *Conn, limit time.Duration) (net.Conn, error) {
	ticket, arrived := rand.Text(), make(chan net.Conn, 1)
	c.mu.Lock()
	c.waiting[ticket] = callback{inbound.Remote, arrived}
	c.mu.Unlock()
	if WriteJSON(inbound, Notice{Ticket: ticket}) == nil {
		select {
		case socket := <-arrived:
			return socket, nil
		case <-inbound.done:
		case <-time.After(limit):
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, ticket)
	if len(arrived) > 0 {
		return <-arrived, nil
	}
	return nil, errors.New("it did not call back")
}

// deliver passes a socket to the dial that holds the ticket.
func (c *callbacks) deliver(ticket string, from Identity, socket net.Conn) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	dial, ok := c.waiting[ticket]
	if !ok || dial.from != from {
		return errNoTicket
	}
	delete(c.waiting, ticket)
	dial.socket <- socket
	return nil
}

// takeCallback reads the ticket on a socket that has passed the handshake.
func (n *Network) takeCallback(ctx context.Context, socket net.Conn, from Identity) {
	var ticket []byte
	err := n.handshake(ctx, socket, func() (err error) {
		ticket, err = readFrame(socket, new(frameHeader), maxTicket)
		return err
	})
	if err == nil && n.callbacks.deliver(string(ticket), from, socket) != nil {
		underlying(socket).Close() // most likely the dial has found another way
	}
}

// CallBack dials a member that has sent a ticket, and serves it as if it had
// dialled. It returns when that connection or ctx ends.
func (n *Network) CallBack(ctx context.Context, to Address, ticket string) error {
	urls, _ := n.Directory.lookUp(to)
	s, err := n.open(ctx, urls, nil, hello{Service: callingBack, From: n.options.Identity(), To: to.Member})
	if err != nil {
		return err
	}
	if _, err := s.Write(appendFrame(nil, nil, []byte(ticket))); err != nil {
		s.Close()
		return fmt.Errorf("call back %s: %w", s.url, err)
	}
	n.serveSocket(ctx, s.Conn)
	return nil
}
