package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// write stores the records from one number to before another, and deletes each seventh that is 1,000 older.
func (r *replica) write(t *testing.T, from, to int, value func(int) []byte) {
	t.Helper()
	b := r.Begin()
	var old []int
	for i := from; i < to; i++ {
		if v := value(i); v != nil {
			b.Put(backend.Records, recordKey(i), v)
		}
		if i >= 1000 && i%7 == 0 {
			old = append(old, i-1000)
		}
	}
	b.SetMark(backend.Mark{Index: uint64(to), Term: 3})
	b.Publish()
	r.sweepOut(t, old)
}

func noiseAt(i int) []byte { return randomValue(rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)})) }

const heldRecords, allRecords = 12_000, 14_000

// newPair returns a donor, and a replica that has missed the last seventh of its records.
func newPair(t *testing.T, held func(int) []byte) (donor, r *replica) {
	donor = newReplica(t)
	donor.write(t, 0, allRecords, noiseAt)
	r = newReplica(t)
	r.write(t, 0, heldRecords, held)
	return donor, r
}

// fetchAll fetches as a replica does, asking again while the transfer can be resumed. It
// requires the file to be the donor's image, and returns the share of that which crossed the link.
func (r *replica) fetchAll(t *testing.T, donor *replica, fetch func() (File, error)) (share float64) {
	t.Helper()
	file, err := fetch()
	for tries := 0; err != nil; tries++ {
		if _, ok := r.receiver.Resumable(); !ok || tries > 20 {
			t.Fatalf("after %d tries: %v", tries, err)
		}
		file, err = fetch()
	}
	check(t, file.Commit())
	r.Install(file.Staged)
	path, err := backend.NewestFile(r.dir)
	check(t, err)
	got, err := os.ReadFile(path)
	check(t, err)
	image, err := donor.Checkpoint(t.Context())
	check(t, err)
	defer image.Release()
	var want bytes.Buffer
	if _, err := image.WriteTo(&want); err != nil || !bytes.Equal(got, want.Bytes()) {
		t.Fatalf("the file has %d bytes, and differs from the donor's image of %d (%v)", len(got), want.Len(), err)
	}
	if len(r.failures) > 0 {
		t.Fatal(<-r.failures)
	}
	return 1 - testutil.ToFloat64(r.receiver.filled)/float64(len(got))
}

func TestOnlyWhatIsMissingIsSent(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newPair(t, noiseAt)
		r.fetchAll(t, donor, func() (File, error) { return r.fetchFrom(t, donor, 0) })
		sent, missed := testutil.ToFloat64(donor.donor.sentBytes), float64(allRecords-heldRecords)*1000
		if sent > missed+1.2e6 {
			t.Errorf("%.0f bytes were sent, and %.0f were missing", sent, missed)
		}
	})
}

func TestDifferenceResumes(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newPair(t, noiseAt)
		limit := 5 << 10 // which breaks the first connections among the outlines
		share := r.fetchAll(t, donor, func() (File, error) { limit *= 2; return r.fetchPartOrStall(t, donor, limit) })
		if share > 0.3 {
			t.Errorf("%.2f of the file was sent", share)
		}
		if resumed := testutil.ToFloat64(r.receiver.resumed); resumed < 3 {
			t.Errorf("resumed %v times, want at least 3", resumed)
		}
	})
}

// fetchPartOrStall is fetchPart, and counts as promising even if no whole piece got through.
func (r *replica) fetchPartOrStall(t *testing.T, donor *replica, bytes int) (File, error) {
	file, err := r.fetchPart(t, donor, bytes, true)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		r.receiver.shelf.kept.promising = true
	}
	return file, err
}

func TestOldFileThatIsWrongCostsOnlyBytes(t *testing.T) {
	but := func(value []byte) func(int) []byte {
		return func(i int) []byte {
			if i == 5000 {
				return value
			}
			return noiseAt(i)
		}
	}
	for name, c := range map[string]struct {
		held     func(int) []byte
		flip     bool
		mostSent float64
	}{
		"a record differs":    {held: but(noiseAt(1)), mostSent: 0.5},
		"a record is longer":  {held: but(append(noiseAt(5000), 0)), mostSent: 0.5},
		"a record is missing": {held: but(nil), mostSent: 0.5},
		"a bit has flipped":   {held: noiseAt, flip: true, mostSent: 0.5},
		"another cluster's":   {held: func(i int) []byte { return noiseAt(i + 1) }, mostSent: 1},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.Bubble(t, func(t *testing.T) {
				donor, r := newPair(t, c.held)
				if c.flip {
					r.flipBitIn(t, noiseAt(500)) // the scrub, which would stop the replica, gets there last
				}
				share := r.fetchAll(t, donor, func() (File, error) { return r.fetchFrom(t, donor, 0) })
				if resumed := testutil.ToFloat64(r.receiver.resumed); share > c.mostSent || resumed < 1 || resumed > 5 {
					t.Errorf("%.2f of the file was sent, after %v detours", share, resumed)
				}
			})
		})
	}
}

func (r *replica) flipBitIn(t *testing.T, value []byte) {
	path, err := backend.NewestFile(r.dir)
	check(t, err)
	contents, err := os.ReadFile(path)
	check(t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	_, err = f.WriteAt([]byte{value[0] ^ 1}, int64(bytes.Index(contents, value)))
	check(t, errors.Join(err, f.Close()))
}

// The third release's request ends before Held, and its donors read no further.
func TestRequestsPassBetweenBuilds(t *testing.T) {
	type earlierRequest struct {
		Version  uint32
		MinIndex uint64
		Resume   resumption
	}
	earlier := earlierRequest{protocolVersion, 5, resumption{Able: true, Ticket: 7, Offset: 9}}
	body, err := binary.Append(nil, order, earlier)
	check(t, err)
	asked, err := decodeRequest(frame{kind: requestFrame, body: body})
	if want := (request{Version: protocolVersion, MinIndex: 5, Resume: earlier.Resume}); err != nil || asked != want {
		t.Errorf("an earlier request is read as %+v (%v)", asked, err)
	}
	asked.Held.From = 1
	if !bytes.HasPrefix(encode(requestFrame, asked).body, body) {
		t.Error("this build's request does not begin as an earlier one")
	}
}

func TestQuickerFormIsKept(t *testing.T) {
	const trial, step = time.Second, 10 * time.Millisecond
	for name, c := range map[string]struct {
		differenceRate, wholeRate int64
		cold, wantWhole           bool
		wantChanges               int
	}{
		"the old file is in memory":  {differenceRate: 100, wholeRate: 200},
		"on disk, with a quick link": {differenceRate: 100, wholeRate: 200, cold: true, wantWhole: true, wantChanges: 1},
		"on disk, with a slow link":  {differenceRate: 100, wholeRate: 50, cold: true, wantChanges: 2},
	} {
		var way course
		now, changes := sample{began: time.Now()}, 0
		for range 10 * trial / step {
			outlined := now.offset >= way.wholeUntil
			if now.began = now.began.Add(step); !outlined {
				now.offset += c.wholeRate
			} else if now.offset += c.differenceRate; c.cold {
				now.diskWait += step
			}
			if way.review(now, outlined, trial) {
				changes++
			}
		}
		if whole := way.wholeUntil == math.MaxInt64; whole != c.wantWhole || changes != c.wantChanges {
			t.Errorf("%s: whole is %t, after %d changes", name, whole, changes)
		}
	}
}
