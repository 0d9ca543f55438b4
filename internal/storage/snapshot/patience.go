package snapshot

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"
)

// ErrStalled ends a transfer that has stopped, or is too slow ever to finish.
var ErrStalled = errors.New("the snapshot transfer stalled")

// patience is how long each side waits for the other. It is fixed, except in tests.
type patience struct {
	// silence is the longest wait for a byte. A donor with nothing to send yet
	// says so five times in that span.
	silence time.Duration
	// waits is how often it may say so: two minutes' worth.
	waits int
	// A donor must deliver windowBytes in each window that is spent waiting for it.
	window      time.Duration
	windowBytes int
	// send is the longest wait for room to write a frame. It is long because a
	// full socket only takes more after megabytes have drained.
	send time.Duration
}

var defaultPatience = patience{
	silence:     3 * time.Second,
	waits:       200,
	window:      10 * time.Second,
	windowBytes: 256 << 10,
	send:        30 * time.Second,
}

// A watchedConn fails reads from a peer that is silent or trickles. Time that
// the reader spends elsewhere, on its own disk for one, does not count.
type watchedConn struct {
	conn     net.Conn
	patience patience

	waited   time.Duration
	received int
}

func (w *watchedConn) Read(p []byte) (int, error) {
	if w.waited > w.patience.window {
		return 0, fmt.Errorf("%w: %d bytes in %v", ErrStalled, w.received, w.patience.window)
	}
	began := time.Now()
	if err := w.conn.SetReadDeadline(began.Add(w.patience.silence)); err != nil {
		return 0, err
	}
	n, err := w.conn.Read(p)
	w.waited += time.Since(began)
	if w.received += n; w.received >= w.patience.windowBytes {
		w.newWindow()
	}
	return n, stalledIfLate(err)
}

func (w *watchedConn) newWindow() { w.waited, w.received = 0, 0 }

// writeFrame writes a frame, within a time limit.
func writeFrame(conn net.Conn, f frame, limit time.Duration) error {
	if err := conn.SetWriteDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	parts := net.Buffers{f.header()}
	if len(f.body) > 0 {
		parts = append(parts, f.body)
	}
	_, err := parts.WriteTo(conn)
	return stalledIfLate(err)
}

func stalledIfLate(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrStalled, err)
	}
	return err
}
