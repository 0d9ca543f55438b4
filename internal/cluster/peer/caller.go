package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/wait"
)

var (
	// ErrNotSent marks a call that certainly never reached a handler.
	ErrNotSent = errors.New("the call was not delivered")
	// ErrLost marks a call whose connection broke. Its handler may have run.
	ErrLost = errors.New("the connection broke during the call")

	errDown    = errors.New("the peer is down")
	errSilent  = errors.New("the peer has gone silent")
	errGoodbye = errors.New("the peer is stopping")
	errIdle    = errors.New("the connection was idle")
)

// Call sends a request and waits for its reply. It never resends.
//
// A handler's error comes back as a gRPC status. Any other error wraps
// ErrNotSent if the request certainly never reached a handler, and otherwise is
// ctx's error or wraps ErrLost.
func (n *Network) Call(ctx context.Context, to Address, m Method, body []byte) ([]byte, error) {
	return n.CallInto(ctx, to, m, body, nil)
}

// CallInto is Call for a large reply, which may use room's memory.
func (n *Network) CallInto(ctx context.Context, to Address, m Method, body, room []byte) ([]byte, error) {
	return n.call(ctx, linkKey{from: n.options.Identity(), to: to, urgent: m.urgent()}, m, body, room, nil)
}

// Prepare starts to dial the connection that such a call would use, unless it is open. An unused one closes after a minute.
func (n *Network) Prepare(to Address, m Method) {
	n.link(linkKey{from: n.options.Identity(), to: to, urgent: m.urgent()})
}

// ErrUnwanted ends a call whose reply was not admitted.
var ErrUnwanted = errors.New("peer: the reply is larger than its caller has room for")

// CallWithin is Call for a reply of unknown size. As it arrives, admit is asked about its size, as far as that is known.
// That happens on another goroutine, one call at a time, and only until CallWithin returns. It must not block.
func (n *Network) CallWithin(ctx context.Context, to Address, m Method, body []byte, admit func(size int) bool) ([]byte, error) {
	return n.call(ctx, linkKey{from: n.options.Identity(), to: to, urgent: m.urgent()}, m, body, nil, admit)
}

// Inquire is Call from a replica that names no cluster, so whoever is at the URL
// takes it. Only the methods that serve blank replicas answer.
func (n *Network) Inquire(ctx context.Context, url string, m Method) ([]byte, error) {
	return n.Tell(ctx, url, m, nil)
}

// Tell is Inquire with a body.
func (n *Network) Tell(ctx context.Context, url string, m Method, body []byte) ([]byte, error) {
	return n.call(ctx, linkKey{from: Identity{Member: n.options.Identity().Member}, to: Address{URL: url}}, m, body, nil, nil)
}

func (n *Network) call(ctx context.Context, key linkKey, m Method, body, room []byte, admit func(int) bool) ([]byte, error) {
	if len(body) > maxRequest {
		return nil, notSent(tooLarge(len(body), maxRequest))
	}
	for {
		l, err := n.connected(ctx, key)
		if err != nil {
			return nil, notSent(err)
		}
		if c := l.begin(); c != nil {
			l.mu.Lock()
			c.room, c.admit = room, admit
			l.mu.Unlock()
			return l.call(ctx, c, m, body)
		}
	}
}

func notSent(why error) error { return fmt.Errorf("%w: %w", ErrNotSent, why) }

// linkKey includes this replica's identity because a handshake vouches for only one.
type linkKey struct {
	from   Identity
	to     Address
	urgent bool
}

// link is one attempt at a Calls connection, from its dial to its end.
type link struct {
	url     string
	started time.Time
	suspect bool          // the link before it found the peer down
	dialled chan struct{} // closed once conn or dialErr is set
	conn    callConn
	dialErr error
	asked   wait.Signal // wakes the watchdog
	// prompted is the time from started to the last ping that a caller asked for.
	prompted atomic.Int64
	silence  atomic.Pointer[silence] // the last, if any

	mu      sync.Mutex
	pending map[uint64]*call
	lastID  uint64
	watched bool      // the watchdog is awake
	ended   time.Time // zero while the link can take calls
	down    bool      // it ended in a failed dial or in silence
}

type call struct {
	id     uint64
	pieces pieces
	room   []byte              // for joining them
	admit  func(size int) bool // may be nil
	reply  message
	err    error
	done   chan struct{}
}

// connected returns a link whose dial has succeeded.
func (n *Network) connected(ctx context.Context, key linkKey) (*link, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l := n.link(key)
	if l == nil {
		return nil, net.ErrClosed
	}
	select {
	case <-l.dialled:
		return l, l.dialErr
	default:
	}
	var impatient <-chan time.Time
	if l.suspect {
		impatient = time.After(downTimeout - time.Since(l.started))
	}
	select {
	case <-l.dialled:
		return l, l.dialErr
	case <-impatient:
		return nil, errDown
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// link returns the current link for key, starting one if it is time to. It
// returns nil once the Network is closed.
func (n *Network) link(key linkKey) *link {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return nil
	}
	suspect := false
	if l := n.links[key]; l != nil {
		ended, down := l.fate()
		if ended.IsZero() || (l.dialErr != nil && time.Since(ended) < redialPause) {
			return l
		}
		suspect = down
	}
	maps.DeleteFunc(n.links, func(_ linkKey, l *link) bool {
		ended, _ := l.fate()
		return !ended.IsZero() && time.Since(ended) > idleProbes*idleProbeGap
	})
	l := &link{
		url: key.to.URL, started: time.Now(), suspect: suspect, pending: map[uint64]*call{},
		dialled: make(chan struct{}), asked: wait.NewSignal(),
	}
	n.links[key] = l
	n.tasks.Go(func() { n.runLink(l, key) })
	return l
}

func (l *link) fate() (ended time.Time, down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended, l.down
}

func (n *Network) runLink(l *link, key linkKey) {
	conn, err := n.dialAs(n.ctx, key.from, key.to, Calls)
	if err != nil {
		l.dialErr = err
		l.end(errDown)
		close(l.dialled)
		return
	}
	l.conn = newCallConn(conn)
	defer l.conn.outbox.Close()
	close(l.dialled)
	n.tasks.Go(func() {
		l.end(l.readReplies())
		conn.Close()
	})
	if err := l.watch(n.ctx); err != nil {
		l.end(err)
	}
}

// end fails every pending call. Only the first reason counts.
func (l *link) end(why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.ended.IsZero() {
		return
	}
	l.ended, l.down = time.Now(), errors.Is(why, errDown) || errors.Is(why, errSilent)
	err := fmt.Errorf("%w: %w", ErrLost, why)
	if errors.Is(why, errGoodbye) {
		err = notSent(why)
	}
	for _, c := range l.pending {
		c.err = err
		close(c.done)
	}
	l.pending = nil
}

// begin registers a call. It returns nil if the link has ended.
func (l *link) begin() *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.ended.IsZero() {
		return nil
	}
	l.lastID++
	c := &call{id: l.lastID, done: make(chan struct{})}
	l.pending[c.id] = c
	if !l.watched {
		l.watched = true
		l.asked.Raise()
	}
	return c
}

func (l *link) call(ctx context.Context, c *call, m Method, body []byte) ([]byte, error) {
	request := message{kind: kindRequest, method: m, id: c.id, body: body}
	if deadline, ok := ctx.Deadline(); ok {
		request.number = max(1, int64(time.Until(deadline)))
	}
	if err := l.conn.send(ctx, request); err != nil {
		l.abandon(c)
		return nil, notSent(err)
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		l.abandon(c)
		return nil, ctx.Err()
	}
	if errors.Is(c.err, ErrUnwanted) {
		l.abandon(c)
	}
	if c.err != nil {
		return nil, c.err
	}
	switch {
	case c.reply.kind == kindRefusal:
		return nil, notSent(errors.New(string(c.reply.body)))
	case c.reply.number != int64(codes.OK):
		return nil, status.Error(codes.Code(c.reply.number), string(c.reply.body))
	}
	return c.pieces.join(c.reply.body, c.room), nil
}

func (l *link) abandon(c *call) {
	l.mu.Lock()
	delete(l.pending, c.id)
	l.mu.Unlock()
	l.conn.notify(message{kind: kindCancel, id: c.id})
}

func (l *link) readReplies() error {
	for {
		m, err := l.conn.receive()
		if err != nil {
			return err
		}
		switch m.kind {
		case kindPiece, kindReply, kindRefusal:
			if err := l.deliver(m); err != nil {
				return err
			}
		case kindPong:
			if m.number != 0 {
				took := time.Since(l.started) - time.Duration(m.number)
				l.conn.traffic.roundTrip.Observe(took.Seconds())
				l.conn.network.NoteRoundTrip(Address{URL: l.url, Member: l.conn.Remote.Member}, took)
			}
		case kindGoodbye:
			return errGoodbye
		default:
			return fmt.Errorf("%w: kind %d from a callee", ErrBadFrame, m.kind)
		}
	}
}

func (l *link) deliver(m message) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.pending[m.id]
	switch {
	case c == nil: // abandoned
	case c.pieces.size+len(m.body) > maxReply:
		return tooLarge(c.pieces.size+len(m.body), maxReply)
	case c.admit != nil && !c.admit(max(c.pieces.size+len(m.body), m.announced())):
		c.err = ErrUnwanted
		delete(l.pending, m.id)
		close(c.done)
	case m.kind == kindPiece:
		c.pieces.add(m)
	default:
		c.reply = m
		delete(l.pending, m.id)
		close(c.done)
	}
	return nil
}

func (l *link) probeGap() time.Duration {
	return l.conn.Stretch(silentProbes*probeGap, 2) / silentProbes
}

// watch pings the peer, often while calls are being made and seldom otherwise.
// It returns the reason to end the link, or nil if the connection has closed.
func (l *link) watch(ctx context.Context) error {
	timer := time.NewTimer(idleProbeGap)
	var seenID, seenArrivals uint64
	for silent, idle := 0, 0; ; {
		select {
		case <-l.asked:
			timer.Reset(l.probeGap())
			continue
		case <-timer.C:
		case <-l.conn.done:
			return nil
		case <-ctx.Done():
			return net.ErrClosed
		}
		silent++
		if arrivals := l.conn.arrivals.Load(); arrivals != seenArrivals {
			silent, seenArrivals = 0, arrivals
		}
		l.mu.Lock()
		if idle++; len(l.pending) > 0 || l.lastID != seenID {
			idle = 0
		}
		if idle > idleProbes && l.ended.IsZero() {
			l.ended = time.Now() // under the lock, so that no call slips in
		}
		seenID, l.watched = l.lastID, idle == 0 || silent > 0
		gap := idleProbeGap
		if l.watched {
			gap = l.probeGap()
		}
		l.mu.Unlock()

		switch {
		case silent >= silentProbes:
			return errSilent
		case idle > idleProbes:
			return errIdle
		}
		l.ping()
		timer.Reset(gap)
	}
}

func (l *link) ping() { l.conn.notify(message{kind: kindPing, number: int64(time.Since(l.started))}) }
