package watch

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// ExcerptLimit allows a whole excerpt to share a slow link with the file.
	ExcerptLimit = 5 * time.Second
	// A lender sends an empty frame every connPulse while it works, so a borrower can leave one that is silent for connSilence.
	connPulse   = 250 * time.Millisecond
	connSilence = time.Second
	// A borrower closes a connection that it has not used for connIdle.
	connIdle = 2 * time.Second
	// connStuck ends a connection whose borrower takes no excerpt, or asks for nothing, in that time.
	connStuck = 30 * time.Second
	// connRetry is how long a peer of the first release is not dialled for a connection again.
	connRetry = 30 * time.Second
)

// PeerConns are the connections over which this replica borrows events.
type PeerConns struct {
	network *peer.Network

	mu      sync.Mutex
	idle    map[peer.Address]idleConn
	refused map[peer.Address]time.Time
}

type idleConn struct {
	conn   *peer.Conn
	closer *time.Timer
}

// NewPeerConns dials nobody until a connection is needed.
func NewPeerConns(network *peer.Network) *PeerConns {
	return &PeerConns{network: network, idle: map[peer.Address]idleConn{}, refused: map[peer.Address]time.Time{}}
}

// Use lends out a connection to a peer, and keeps it for the next time unless exchange fails.
func (l *PeerConns) Use(ctx context.Context, to peer.Address, exchange func(EventConn) error) error {
	conn, err := l.take(ctx, to)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := exchange(newBorrowerConn(conn)); err != nil {
		conn.Close()
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle[to] = idleConn{conn, time.AfterFunc(connIdle, func() { conn.Close() })}
	return nil
}

func (l *PeerConns) take(ctx context.Context, to peer.Address) (*peer.Conn, error) {
	l.mu.Lock()
	kept, found := l.idle[to]
	refused := time.Since(l.refused[to]) < connRetry
	delete(l.idle, to)
	l.mu.Unlock()
	if found && kept.closer.Stop() {
		return kept.conn, nil
	}
	if refused {
		return nil, ErrNoEventConn
	}
	ctx, cancel := context.WithTimeout(ctx, l.network.Stretch(to, connSilence, 3))
	defer cancel()
	conn, err := l.network.Dial(ctx, to, peer.Events)
	if errors.Is(err, peer.ErrNoService) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.refused[to], err = time.Now(), ErrNoEventConn
	}
	return conn, err
}

// A borrowerConn skips the lender's pulses, and fails when even they stop.
type borrowerConn struct {
	conn    *peer.Conn
	silence time.Duration
}

func newBorrowerConn(conn *peer.Conn) borrowerConn {
	l := borrowerConn{conn, conn.Stretch(connSilence, 2)}
	conn.OnBytes(l.heard)
	return l
}

func (l borrowerConn) heard() { _ = l.conn.SetReadDeadline(time.Now().Add(l.silence)) } // the read meets any error again

func (l borrowerConn) ReadFrame() (frame []byte, err error) {
	for l.heard(); len(frame) == 0 && err == nil; {
		frame, err = l.conn.ReadFrame()
	}
	return frame, err
}

func (l borrowerConn) WriteFrames(frames ...[]byte) error {
	return writeWithin(l.conn, ExcerptLimit, frames)
}

// A lenderConn limits how long a borrower can keep a view pinned without reading.
type lenderConn struct{ *peer.Conn }

func (l lenderConn) WriteFrames(frames ...[]byte) error {
	return writeWithin(l.Conn, connStuck, frames)
}

func writeWithin(conn *peer.Conn, limit time.Duration, frames [][]byte) error {
	if err := conn.SetWriteDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	return conn.WriteFrames(frames...)
}

// LendOver serves the requests on one connection from a borrower, until it fails or falls idle.
func (h *Hub) LendOver(ctx context.Context, conn *peer.Conn) {
	for borrower := (lenderConn{conn}); conn.SetReadDeadline(time.Now().Add(connStuck)) == nil; {
		request, err := conn.ReadFrame()
		if err != nil {
			return
		}
		working, done := context.WithCancel(ctx)
		go func() {
			for wait.Sleep(working, connPulse) && borrower.WriteFrames(nil) == nil {
			}
		}()
		err = h.Lend(borrower, request)
		if done(); err != nil {
			h.opts.Logger.Debug("stopped lending events to a peer", "error", err)
			return
		}
	}
}
