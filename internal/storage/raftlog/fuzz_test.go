package raftlog

import (
	"errors"
	"math"
	"os"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// FuzzOverwrite puts any bytes anywhere in a synced log. The log must then be
// reported as damaged, or hold exactly what was synced.
func FuzzOverwrite(f *testing.F) {
	f.Add(uint16(0), []byte("x"))
	f.Add(uint16(firstFrame), make([]byte, 2000))
	f.Add(uint16(5000), []byte("past the end"))
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		dir := t.TempDir()
		l := open(t, dir)
		want := append(syncBatch(t, l, 0, 10, 700), syncBatch(t, l, 300)...)
		must(t, l.Close())
		edit(t, segmentPath(dir, 1), func(data []byte) []byte { copy(data[at%8192:], patch); return data })
		if l = openUnlessDamaged(t, dir); l != nil {
			wantEntries(t, l, want)
		}
	})
}

// FuzzFrames gives any two bodies correct checksums, to reach the decoder behind
// them. A log that opens must be consistent.
func FuzzFrames(f *testing.F) {
	body := func(fr frame, entries ...*raftpb.Entry) []byte {
		fr.flags, fr.count, fr.term = fr.flags|flagEndsBatch, uint64(len(entries)), 1
		return new(segment).appendFrame(nil, &fr, entries, new(compressor))[frameHeaderSize:]
	}
	first := body(frame{flags: flagNote, note: []byte("note")}, entry(1, 1, 5), entry(2, 1, 0))
	f.Add(first, body(frame{prev: position{1, 1}}, entry(2, 1, 3)))
	f.Add(first, body(frame{flags: flagReset, prev: position{9, 1}}))
	f.Add(first, body(frame{prev: position{2, 1}}, textEntry(3, 1, leastCompressed)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		dir := t.TempDir()
		l := open(t, dir)
		s := l.writer.segment
		must(t, errors.Join(l.Close(), os.Truncate(s.path, firstFrame)))
		edit(t, s.path, func(data []byte) []byte {
			for i, body := range [][]byte{first, second} {
				at := len(data)
				data = append(append(data, make([]byte, frameHeaderSize)...), body...)
				s.sealFrame(data[at:], int64(at), uint64(i+1))
			}
			return data
		})
		if l = openUnlessDamaged(t, dir); l != nil {
			checkConsistent(t, l)
		}
	})
}

func openUnlessDamaged(t *testing.T, dir string) *Log {
	l, err := Open(options(dir))
	if errors.Is(err, vfs.ErrDamaged) {
		return nil
	}
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	return l
}

func checkConsistent(t *testing.T, l *Log) {
	first, _ := l.FirstIndex()
	last, _ := l.LastIndex()
	entries, err := l.Entries(first, last+1, math.MaxUint64)
	if errors.Is(err, vfs.ErrDamaged) {
		return
	}
	if err != nil || uint64(len(entries)) != last+1-first {
		t.Fatalf("%d entries in [%d, %d]: %v", len(entries), first, last, err)
	}
	for i, e := range entries {
		if term, err := l.Term(e.GetIndex()); e.GetIndex() != first+uint64(i) || term != e.GetTerm() {
			t.Fatalf("entry %d is %v; its term is given as %d, %v", first+uint64(i), e, term, err)
		}
	}
}
