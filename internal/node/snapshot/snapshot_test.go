package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestFetchedFileInstallsAtTheDonorsIndex(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 3000), newReplica(t)
		file, err := r.fetchFrom(t, donor, 3000) // nothing is flushed yet
		check(t, err)
		if file.DonorTerm != 7 || file.Mark().Term != 3 {
			t.Fatalf("donor's term %d, file's %d", file.DonorTerm, file.Mark().Term)
		}
		check(t, file.Commit())
		r.Install(file.Staged)
		v := r.Pin()
		defer v.Release()
		expectEntries(t, v, 3000)
	})
}

func TestWhatWasDeletedIsNotSent(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor := newDonor(t, 3000)
		check(t, donor.Flush(t.Context()))
		size, _ := donor.Size()
		b := donor.Begin()
		for i := 100; i < 3000; i++ {
			b.Delete(0, keyAt(i))
		}
		b.SetMark(backend.Mark{Index: 100})
		b.Publish()
		stream := donor.record(t)
		file, err := newReplica(t).fetchStream(stream)
		check(t, err)
		defer file.Discard()
		expectEntries(t, file.View(), 100)
		if int64(len(stream)) > size/8 {
			t.Fatalf("%d bytes were sent for a nearly empty file of %d", len(stream), size)
		}
	})
}

func TestCutTransferLeavesNothingAndARetrySucceeds(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 1000), newReplica(t)
		stream := donor.record(t)
		for _, n := range []int{0, 5, 100, len(stream) / 2, len(stream) - headerSize, len(stream) - 1} {
			if _, err := r.fetchStream(stream[:n]); err == nil {
				t.Fatalf("accepted %d of %d bytes", n, len(stream))
			}
		}
		r.expectUntouched(t)
		file, err := r.fetchFrom(t, donor, 0)
		check(t, err)
		file.Discard()
	})
}

func TestFlippedBitInTransitIsRejected(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		stream, r := newDonor(t, 1000).record(t), newReplica(t)
		rng := rand.New(rand.NewPCG(1, 1))
		for i := range 200 {
			at := i // the first frames' headers, then anywhere
			if i >= 100 {
				at = rng.IntN(len(stream))
			}
			stream[at] ^= 4
			if _, err := r.fetchStream(stream); err == nil {
				t.Fatalf("accepted a flip in byte %d", at)
			}
			stream[at] ^= 4
		}
		r.expectUntouched(t)
	})
}

func TestIntactFramesThatMakeAWrongFileAreRejected(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		good, r := splitFrames(t, newDonor(t, 1000).record(t)), newReplica(t)
		offered, err := decode[offer](good[0], offerFrame)
		check(t, err)
		reoffer := func(change func(*offer)) frame {
			o := offered
			change(&o)
			return encode(offerFrame, o)
		}
		with := func(i int, replacement ...frame) []byte {
			return append(append(joinFrames(good[:i]...), joinFrames(replacement...)...), joinFrames(good[i+1:]...)...)
		}
		for name, stream := range map[string][]byte{
			"a piece is missing":    with(3),
			"a piece comes twice":   with(3, good[3], good[3]),
			"a piece is garbage":    with(3, frame{rawFrame, good[3].offset, bytes.Repeat([]byte{1}, 16<<10)}),
			"a piece will not open": with(3, frame{packedFrame, good[3].offset, []byte{0xFF, 0xFF, 0xFF, 0x7F, 0}}),
			"a piece is far away":   with(3, frame{rawFrame, 1 << 62, []byte{1}}),
			"a second offer":        with(3, good[0]),
			"a wrong label":         with(0, reoffer(func(o *offer) { o.Mark.Index++ })),
			"too small a size":      with(0, reoffer(func(o *offer) { o.Size /= 2 })),
			"a negative size":       with(0, reoffer(func(o *offer) { o.Size = -1 })),
		} {
			if _, err := r.fetchStream(stream); !errors.Is(err, ErrCorrupt) || errors.Is(err, vfs.ErrDamaged) {
				t.Errorf("%s: %v", name, err)
			}
		}
		_, err = r.fetchStream(with(0, reoffer(func(o *offer) { o.Size = 1 << 60 })))
		expectError(t, err, syscall.ENOSPC)
		r.expectUntouched(t)
	})
}

func TestReceiverGivesUpOnAStalledOrTricklingDonor(t *testing.T) {
	stream := newDonor(t, 1000).record(t)
	forever := func(conn net.Conn, next func() []byte) {
		for _, err := conn.Write(next()); err == nil; _, err = conn.Write(next()) {
			time.Sleep(time.Millisecond)
		}
	}
	for name, script := range map[string]func(net.Conn){
		"silent": func(conn net.Conn) { _, _ = conn.Read(make([]byte, 1)) },
		"stalls halfway": func(conn net.Conn) {
			_, _ = conn.Write(stream[:len(stream)/2])
			_, _ = conn.Read(make([]byte, 1))
		},
		"trickles": func(conn net.Conn) {
			sent := 0
			forever(conn, func() []byte { sent += 3; return stream[sent-3 : sent] })
		},
		"only ever says wait": func(conn net.Conn) {
			forever(conn, func() []byte { return joinFrames(frame{kind: waitFrame}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			r.receiver.patience.silence, r.receiver.patience.window = 200*time.Millisecond, 400*time.Millisecond
			_, err := r.fetchFromScript(t.Context(), script)
			expectError(t, err, ErrStalled)
			r.expectUntouched(t)
		})
	}
}

func TestSlowButSteadyTransferOutlastsEveryTimeLimit(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		stream, r := newDonor(t, 1000).record(t), newReplica(t)
		r.receiver.patience = patience{silence: time.Second, window: time.Second, windowBytes: 1000}
		file, err := r.fetchFromScript(t.Context(), func(conn net.Conn) {
			for part := range slices.Chunk(joinFrames(splitFrames(t, stream)...), len(stream)/150) {
				_, _ = conn.Write(part)
				time.Sleep(10 * time.Millisecond)
			}
		})
		check(t, err)
		file.Discard()
	})
}

func TestDonorThatIsSlowToStartIsWaitedFor(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 100), newReplica(t)
		r.receiver.patience.silence, donor.donor.patience.silence = time.Second, time.Second
		donor.donor.opts.Ready = func(context.Context, uint64) error {
			time.Sleep(1500 * time.Millisecond)
			return nil
		}
		file, err := r.fetchFrom(t, donor, 0)
		check(t, err)
		file.Discard()
	})
}

// begin asks for a file, reads its offer, and then reads no more.
func (r *replica) begin(t *testing.T) (net.Conn, <-chan error) {
	conn, done := r.serve(t)
	check(t, writeFrame(conn, firstRequest, time.Minute))
	_, err := readFrame(conn, make([]byte, maxTextSize))
	check(t, err)
	return conn, done
}

func TestDonorGivesUpOnAReceiverThatStopsReading(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor := newDonor(t, 1000)
		donor.donor.patience.send = time.Second
		_, done := donor.begin(t)
		expectError(t, <-done, ErrStalled)
		check(t, donor.Close()) // which fails if the file is still pinned
	})
}

func TestThirdReceiverIsRefusedUntilOneLeaves(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 1000), newReplica(t)
		first, done := donor.begin(t)
		donor.begin(t)
		_, err := r.fetchFrom(t, donor, 0)
		expectError(t, err, ErrBusy)
		check(t, first.Close())
		expectError(t, <-done, io.ErrClosedPipe)
		file, err := r.fetchFrom(t, donor, 0)
		check(t, err)
		file.Discard()
	})
}

func TestDonorRefusesWhatItCannotGive(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 100), newReplica(t)
		_, err := r.fetchFrom(t, donor, 101)
		expectError(t, err, ErrRefused)

		conn, _ := donor.serve(t)
		check(t, writeFrame(conn, encode(requestFrame, request{Version: protocolVersion + 1}), time.Minute))
		answer, err := readFrame(conn, make([]byte, maxTextSize))
		if err != nil || answer.kind != refusalFrame || !bytes.Contains(answer.body, []byte("protocol 2")) {
			t.Fatalf("to a later version: %q, %v", answer.body, err)
		}

		unready := newDonor(t, 100)
		unready.donor.opts.Ready = func(context.Context, uint64) error { return errors.New("not caught up") }
		_, err = r.fetchFrom(t, unready, 0)
		expectError(t, err, ErrRefused)
		r.expectUntouched(t)
	})
}

func TestDonorThatFindsDamageNeverCompletesTheStream(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		donor, r := newDonor(t, 400), newReplica(t)
		check(t, donor.Flush(t.Context()))
		path, err := backend.NewestFile(donor.dir)
		check(t, err)
		contents, err := os.ReadFile(path)
		check(t, err)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(t, err)
		_, err = f.WriteAt([]byte("V"), int64(bytes.Index(contents, valueAt(200))))
		check(t, errors.Join(err, f.Close()))

		_, err = r.fetchFrom(t, donor, 0)
		expectError(t, err, ErrRefused)
		expectError(t, <-donor.failures, vfs.ErrDamaged)
		r.expectUntouched(t)
	})
}

func TestProgressShowsAndCancelEndsATransfer(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		frames, r := splitFrames(t, newDonor(t, 1000).record(t)), newReplica(t)
		ctx, cancel := context.WithCancel(t.Context())
		var midway Progress
		_, err := r.fetchFromScript(ctx, func(conn net.Conn) {
			_, _ = conn.Write(joinFrames(frames[:4]...))
			// Pieces are written a moment after they are read. If none is, the fetch stalls and ends.
			for midway = r.receiver.Progress(); midway.Active && midway.Received == 0; midway = r.receiver.Progress() {
				time.Sleep(time.Millisecond)
			}
			cancel()
		})
		expectError(t, err, context.Canceled)
		if midway.Phase != PhaseReceiving || midway.Index != 1000 || midway.Received == 0 || midway.Received >= midway.Total {
			t.Fatalf("midway: %+v", midway)
		}
		r.expectUntouched(t)
	})
}

// FuzzFetch edits one frame of a good stream and gives it a right checksum, so
// that the edit reaches the file; then it adds raw bytes. Whatever Fetch accepts
// must be the donor's state.
func FuzzFetch(f *testing.F) {
	const entries = 40
	good, r := splitFrames(f, newDonor(f, entries).record(f)), newReplica(f)
	f.Add(uint8(0), uint8(0), int64(0), uint32(0), []byte{}, []byte{})
	f.Add(uint8(1), uint8(0), int64(0), uint32(40), []byte{1, 2}, []byte{})
	f.Add(uint8(2), uint8(7), int64(16<<10), uint32(8), []byte{0xFF}, []byte("noise"))
	f.Fuzz(func(t *testing.T, which, flipKind uint8, shift int64, at uint32, patch, noise []byte) {
		i := int(which) % len(good)
		edited := frame{good[i].kind ^ kind(flipKind), good[i].offset + shift, bytes.Clone(good[i].body)}
		copy(edited.body[int(at)%(len(edited.body)+1):], patch)
		file, err := r.fetchStream(slices.Concat(joinFrames(good[:i]...), joinFrames(edited), noise, joinFrames(good[i+1:]...)))
		if err == nil {
			expectEntries(t, file.View(), entries)
			file.Discard()
		}
		r.expectUntouched(t)
	})
}
