package snapshot

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// ErrStalled ends a transfer that has stopped, or is too slow ever to finish.
var ErrStalled = errors.New("the snapshot transfer stalled")

// errTooSlow is the stall of a donor that is there, but does not keep up the least rate.
var errTooSlow = fmt.Errorf("%w", ErrStalled)

const (
	// A broken transfer is kept for patience.keep, and one part in keepShare of the time
	// that it has taken. Its donor is waited for during one part in waitShare of that time.
	keepShare = 10
	waitShare = 50
	// silenceTrips round trips are added to the silence, for packets that are sent again.
	silenceTrips = 4
	// maxDoublings of the silence take it past the window, where the least rate decides.
	maxDoublings = 3
)

// patience is how long each side waits for the other. It is fixed, except in tests.
type patience struct {
	// silence is the longest wait for a byte. A side with nothing else to send
	// says wait three times in that span.
	silence time.Duration
	// waits is how often a donor may say so between two pieces: two minutes' worth.
	waits int
	// A donor must deliver windowBytes in each window that is spent waiting for it.
	window      time.Duration
	windowBytes int
	// send is how long a donor waits for a sign that the receiver reads. It is long because
	// the only sign from cluster version 1 is room in a socket that holds megabytes.
	send time.Duration
	// keep is the least time for which a broken transfer can be resumed.
	keep time.Duration
	// trial is how long a receiver times each way of getting the image; see course.
	trial time.Duration
}

var defaultPatience = patience{
	silence:     1500 * time.Millisecond,
	waits:       240,
	window:      10 * time.Second,
	windowBytes: 256 << 10,
	send:        30 * time.Second,
	keep:        10 * time.Second,
	trial:       2 * time.Second,
}

func (p patience) beat() time.Duration { return p.silence / 3 }

func (p patience) keepAfter(spent time.Duration) time.Duration { return p.keep + spent/keepShare }

// Lifetime returns how long a transfer that has taken so long can go on after its receiver falls silent.
func Lifetime(spent time.Duration) time.Duration {
	return defaultPatience.send + defaultPatience.keepAfter(spent+defaultPatience.send)
}

// on returns the patience for a connection, after that many fetches in a row have
// met silence. A donor whose disk is merely slow thus gets its turn in the end.
func (p patience) on(conn net.Conn, silences int) patience {
	p.silence <<= min(silences, maxDoublings)
	if far, ok := conn.(interface{ RoundTrip() time.Duration }); ok {
		p.silence += silenceTrips * far.RoundTrip()
	}
	return p
}

// A watchedConn fails reads from a peer that is silent or trickles. Time that
// the reader spends elsewhere, on its own disk for one, does not count.
type watchedConn struct {
	conn     net.Conn
	patience patience
	// reassures is set if the peer expects to hear that it is being read.
	reassures bool
	reassured time.Time
	// arrived, if set, counts the bytes.
	arrived *atomic.Int64

	waited   time.Duration
	received int
	failure  error // of the last read
}

func (w *watchedConn) Read(p []byte) (n int, err error) {
	defer func() { w.failure = err }()
	if w.waited > w.patience.window {
		return 0, fmt.Errorf("%w: %d bytes in %v", errTooSlow, w.received, w.patience.window)
	}
	if w.reassures && time.Since(w.reassured) > w.patience.beat() {
		w.reassured = time.Now()
		_ = writeFrame(w.conn, frame{kind: waitFrame}, w.patience.silence) // there may be more to read all the same
	}
	began := time.Now()
	if err := w.conn.SetReadDeadline(began.Add(w.patience.silence)); err != nil {
		return 0, err
	}
	n, err = w.conn.Read(p)
	if w.waited += time.Since(began); w.arrived != nil {
		w.arrived.Add(int64(n))
	}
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
