package watchpeer

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/watch"
)

// eventLines are the connections over which this replica borrows events.
type eventLines struct {
	network *peer.Network

	mu   sync.Mutex
	idle map[peer.Address]idleLine
}

type idleLine struct {
	conn   *peer.Conn
	closer *time.Timer
}

func newEventLines(network *peer.Network) *eventLines {
	return &eventLines{network: network, idle: map[peer.Address]idleLine{}}
}

// use lends out a line to a peer, and keeps it for the next time unless exchange fails.
func (l *eventLines) use(ctx context.Context, to peer.Address, exchange func(watch.Line) error) error {
	conn, err := l.take(ctx, to)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := exchange(newBorrowerLine(conn)); err != nil {
		conn.Close()
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle[to] = idleLine{conn, time.AfterFunc(lineIdle, func() { conn.Close() })}
	return nil
}

func (l *eventLines) take(ctx context.Context, to peer.Address) (*peer.Conn, error) {
	l.mu.Lock()
	kept, found := l.idle[to]
	delete(l.idle, to)
	l.mu.Unlock()
	if found && kept.closer.Stop() {
		return kept.conn, nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.network.Stretch(to, lineSilence, 3))
	defer cancel()
	return l.network.Dial(ctx, to, peer.Events)
}

// A borrowerLine skips the lender's pulses, and fails when even they stop.
type borrowerLine struct {
	conn    *peer.Conn
	silence time.Duration
}

func newBorrowerLine(conn *peer.Conn) borrowerLine {
	l := borrowerLine{conn, conn.Stretch(lineSilence, 2)}
	conn.OnBytes(l.heard)
	return l
}

func (l borrowerLine) heard() { _ = l.conn.SetReadDeadline(time.Now().Add(l.silence)) } // the read meets any error again

func (l borrowerLine) ReadFrame() (frame []byte, err error) {
	for l.heard(); len(frame) == 0 && err == nil; {
		frame, err = l.conn.BorrowFrame()
	}
	return frame, err
}

func (l borrowerLine) WriteFrames(frames ...[]byte) error {
	return writeWithin(l.conn, excerptLimit, frames)
}

// A lenderLine limits how long a borrower can keep a view pinned without reading.
type lenderLine struct {
	*peer.Conn
	budget *peer.BulkBudget
}

var _ watch.CompressingLine = lenderLine{}

func (l lenderLine) Compresses(size int) bool { return l.MayCompress() && l.budget.Allows(size) }

func (l lenderLine) WriteFrames(frames ...[]byte) error {
	return writeWithin(l.Conn, lineStuck, frames)
}

func writeWithin(conn *peer.Conn, limit time.Duration, frames [][]byte) error {
	if err := conn.SetWriteDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	return conn.WriteFrames(frames...)
}
