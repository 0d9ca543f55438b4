package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"github.com/swapline/swapline/internal/storage/backend"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A replica is a backend that can send and fetch.
type replica struct {
	*backend.Handle
	dir       string
	donor     *Donor
	receiver  *Receiver
	failures  chan error
	nextSweep atomic.Pointer[func(*backend.Sweep)]
}

func newReplica(t testing.TB) *replica {
	t.Helper()
	r := &replica{dir: t.TempDir(), failures: make(chan error, 1)}
	logger, metrics := slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	var err error
	r.Handle, err = backend.Open(backend.Options{
		Dir: r.dir, Logger: logger, Metrics: metrics,
		Sweep: func(s *backend.Sweep) (bool, error) {
			if sweep := r.nextSweep.Swap(nil); sweep != nil {
				(*sweep)(s)
			}
			return false, nil
		},
		Fail: func(err error) { r.failures <- err },
	})
	check(t, err)
	t.Cleanup(func() { check(t, r.Close()) })
	r.donor = NewDonor(DonorOptions{
		Backend: r.Handle, Logger: logger, Metrics: metrics,
		Ready: func(context.Context, uint64) error { return nil },
		Term:  func() uint64 { return 7 },
	})
	r.receiver = NewReceiver(ReceiverOptions{Backend: r.Handle, Logger: logger, Metrics: metrics})
	return r
}

func keyAt(i int) []byte { return fmt.Appendf(nil, "key-%08d", i) }

// valueAt is text in some stretches of keys, and random bytes in others.
func valueAt(i int) []byte {
	value := bytes.Repeat(fmt.Appendf(nil, "value-%09d;", i), 64)
	if i/500%2 == 1 {
		_, _ = rand.NewChaCha8([32]byte(value)).Read(value)
	}
	return value
}

// newDonor returns a replica at index n, with n entries of 1 KB.
func newDonor(t testing.TB, n int) *replica {
	r := newReplica(t)
	b := r.Begin()
	for i := range n {
		b.Put(0, keyAt(i), valueAt(i))
	}
	b.SetMark(backend.Mark{Index: uint64(n), Term: 3})
	b.Publish()
	return r
}

// expectEntries checks a reader against newDonor(n).
func expectEntries(t testing.TB, r backend.Reader, n int) {
	t.Helper()
	seen := 0
	check(t, r.Scan(0, nil, nil, func(key, value []byte) bool {
		if !bytes.Equal(key, keyAt(seen)) || !bytes.Equal(value, valueAt(seen)) {
			t.Fatalf("entry %d is wrong", seen)
		}
		seen++
		return true
	}))
	if seen != n || r.Mark().Index != uint64(n) {
		t.Fatalf("%d entries at index %d, want %d", seen, r.Mark().Index, n)
	}
}

// serve starts the donor on a new connection, and returns the other end.
func (r *replica) serve(t testing.TB) (net.Conn, <-chan error) {
	near, far := net.Pipe()
	done := make(chan error, 1)
	var serving sync.WaitGroup
	serving.Go(func() { done <- r.donor.Serve(context.Background(), far) })
	t.Cleanup(func() { _ = near.Close(); serving.Wait() })
	return near, done
}

func (r *replica) fetchFrom(t testing.TB, donor *replica, minIndex uint64) (File, error) {
	conn, _ := donor.serve(t)
	return r.receiver.Fetch(t.Context(), conn, minIndex)
}

var firstRequest = encode(requestFrame, request{Version: protocolVersion, Resume: resumption{Able: true}})

// record returns all that a donor sends, as one that cannot resume would.
func (r *replica) record(t testing.TB) []byte {
	conn, done := r.serve(t)
	check(t, writeFrame(conn, firstRequest, time.Minute))
	var stream []byte
	for last := (frame{}); last.kind != endFrame; stream = append(append(stream, last.header()...), last.body...) {
		var err error
		last, err = readFrame(conn, make([]byte, backend.MaxPiece))
		check(t, err)
		if offered, err := decode[offer](last, offerFrame); err == nil {
			offered.Resume = resumption{}
			last = encode(offerFrame, offered)
		}
	}
	check(t, errors.Join(writeFrame(conn, frame{kind: endFrame}, time.Minute), <-done))
	return stream
}

// fetchFromScript fetches from a donor that reads the request and then runs script.
func (r *replica) fetchFromScript(ctx context.Context, script func(net.Conn)) (File, error) {
	near, far := net.Pipe()
	var donor sync.WaitGroup
	defer donor.Wait()
	donor.Go(func() {
		defer far.Close()
		if _, err := readFrame(far, make([]byte, maxTextSize)); err == nil {
			script(far)
		}
	})
	return r.receiver.Fetch(ctx, near, 0)
}

func (r *replica) fetchStream(stream []byte) (File, error) {
	return r.fetchFromScript(context.Background(), func(conn net.Conn) { _, _ = conn.Write(stream) })
}

// expectUntouched checks that failed fetches have left nothing.
func (r *replica) expectUntouched(t testing.TB) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		entries, err := os.ReadDir(r.dir)
		check(t, err)
		if len(entries) == 1 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("files left behind: %v", entries)
		}
	}
	if len(r.failures) > 0 || r.Flushed().Index != 0 || r.receiver.Progress().Active {
		t.Fatalf("%d failures, at %+v, progress %+v", len(r.failures), r.Flushed(), r.receiver.Progress())
	}
}

func splitFrames(t testing.TB, stream []byte) (frames []frame) {
	for r := bytes.NewReader(stream); r.Len() > 0; {
		f, err := readFrame(r, make([]byte, backend.MaxPiece))
		check(t, err)
		if f.kind != waitFrame {
			frames = append(frames, f)
		}
	}
	return frames
}

func joinFrames(frames ...frame) (stream []byte) {
	for _, f := range frames {
		stream = append(append(stream, f.header()...), f.body...)
	}
	return stream
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// sweepOut flushes, and then removes records as compaction does.
func (r *replica) sweepOut(t testing.TB, records []int) {
	t.Helper()
	check(t, r.Flush(t.Context()))
	r.nextSweep.Store(new(func(s *backend.Sweep) {
		for _, i := range records {
			s.Delete(backend.Records, recordKey(i))
		}
	}))
	r.Begin().Publish()
	check(t, r.Flush(t.Context()))
}
