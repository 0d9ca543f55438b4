package snapshot

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// A brittleConn breaks once it has carried some bytes. Unless it is noisy, the far end is not told.
type brittleConn struct {
	net.Conn
	left  int
	noisy bool
}

func (c *brittleConn) Read(p []byte) (int, error) {
	if c.left == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

func (c *brittleConn) Close() error {
	if c.noisy {
		return c.Conn.Close()
	}
	return nil
}

func (r *replica) fetchPart(t *testing.T, donor *replica, bytes int, noisy bool) (File, error) {
	conn, _ := donor.serve(t)
	return r.receiver.Fetch(t.Context(), &brittleConn{conn, bytes, noisy}, 0)
}

func (r *replica) awaitNoLoans(t *testing.T) {
	waittest.Until(t, "the donor to let go of its images", func() bool {
		r.donor.loans.mu.Lock()
		defer r.donor.loans.mu.Unlock()
		return len(r.donor.loans.byTicket) == 0
	})
}

// No connection carries half of the file, and the donor's state moves on between them.
func TestBrokenTransferResumes(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		for _, noisy := range []bool{true, false} {
			donor, r := newDonor(t, 5000), newReplica(t)
			size := len(donor.record(t))
			file, err := r.fetchPart(t, donor, size/3, noisy)
			for breaks := 1; err != nil; breaks++ {
				if _, ok := r.receiver.Resumable(); !ok || breaks > 5 {
					t.Fatalf("break %d: %v; resumable: %t", breaks, err, ok)
				}
				b := donor.Begin()
				b.Put(0, keyAt(4999), []byte("later"))
				b.SetMark(backend.Mark{Index: 5000 + uint64(breaks), Term: 3})
				b.Publish()
				check(t, donor.Flush(t.Context()))
				file, err = r.fetchPart(t, donor, size/3, noisy)
			}
			expectEntries(t, file.View(), 5000)
			file.Discard()
			if resumed := testutil.ToFloat64(r.receiver.resumed); resumed < 2 {
				t.Errorf("resumed %v times, want at least 2", resumed)
			}
			donor.awaitNoLoans(t)
		}
	})
}

func TestBrokenTransferStartsAfreshWhereItCannotResume(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		for name, next := range map[string]func(first *replica) (donor *replica, index int){
			"another donor": func(*replica) (*replica, int) { return newDonor(t, 1500), 1500 },
			"a newer file is needed": func(first *replica) (*replica, int) {
				b := first.Begin()
				b.Put(0, keyAt(2000), valueAt(2000))
				b.SetMark(backend.Mark{Index: 2001, Term: 3})
				b.Publish()
				return first, 2001
			},
		} {
			first, r := newDonor(t, 2000), newReplica(t)
			_, err := r.fetchPart(t, first, 600<<10, true)
			expectError(t, err, io.ErrUnexpectedEOF)
			donor, index := next(first)
			file, err := r.fetchFrom(t, donor, uint64(index))
			check(t, err)
			expectEntries(t, file.View(), index)
			file.Discard()
			r.expectUntouched(t)
			if testutil.ToFloat64(r.receiver.resumed) != 0 {
				t.Errorf("%s: the transfer was resumed", name)
			}
		}
	})
}

func TestDonorThatIsStuckIsNotAskedAThirdTime(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 2000), newReplica(t)
		_, err := r.fetchPart(t, donor, 600<<10, true)
		expectError(t, err, io.ErrUnexpectedEOF)
		stuck := &sender{finished: make(chan struct{})}
		stuck.conn, _ = net.Pipe()
		var l *loan
		waittest.Until(t, "the loan to be parked", func() bool {
			l = donor.donor.loans.resume(r.receiver.shelf.kept.offer.Resume.Ticket, stuck)
			return l != nil
		})
		defer donor.donor.loans.end(l)
		defer r.receiver.Close()
		_, err = r.fetchFrom(t, donor, 0)
		expectError(t, err, ErrRefused)
		if _, ok := r.receiver.Resumable(); ok {
			t.Error("the receiver still prefers that donor")
		}
	})
}

func TestBrokenTransferLapsesAtBothEnds(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 2000), newReplica(t)
		donor.donor.patience.keep, r.receiver.patience.keep = 100*time.Millisecond, 100*time.Millisecond
		_, err := r.fetchPart(t, donor, 600<<10, true)
		expectError(t, err, io.ErrUnexpectedEOF)
		r.expectUntouched(t)
		donor.awaitNoLoans(t)
	})
}

// Such a donor says wait whenever a piece is slow to leave, and its messages end before the resumption.
func TestSlowDonorOfClusterVersion1IsWaitedFor(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 3000), newReplica(t)
		short := func(f frame) frame { f.body = f.body[:len(f.body)-binary.Size(resumption{})]; return f }
		frames := splitFrames(t, donor.record(t))
		frames[0] = short(frames[0])
		r.receiver.patience.waits = 2
		var stream []byte
		for _, f := range frames {
			stream = slices.Concat(stream, joinFrames(frame{kind: waitFrame}, frame{kind: waitFrame}, f))
		}
		file, err := r.fetchStream(stream)
		check(t, err)
		file.Discard()
	})
}

// A slowConn takes a moment over each few bytes.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 2<<10)])
}

func TestDonorWaitsForAReceiverThatReadsSlowly(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 1000), newReplica(t)
		donor.donor.patience.send = 2 * time.Second // less than a whole piece takes
		conn, _ := donor.serve(t)
		file, err := r.receiver.Fetch(t.Context(), slowConn{conn}, 0)
		check(t, err)
		file.Discard()
	})
}

func TestReceiverGrowsPatientWithDonorsThatAreAllSlow(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		stream, r := newDonor(t, 100).record(t), newReplica(t)
		r.receiver.patience.silence = 100 * time.Millisecond
		for range maxDoublings + 1 {
			if file, err := r.fetchFromScript(t.Context(), func(conn net.Conn) {
				time.Sleep(250 * time.Millisecond)
				_, _ = conn.Write(stream)
			}); err == nil {
				file.Discard()
				return
			}
		}
		t.Error("every fetch gave up")
	})
}
