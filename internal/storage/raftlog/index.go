package raftlog

import (
	"fmt"
	"math"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// spanBytes trades memory against reading: 512 MB of log take under 1 MB of
	// spans, and a lookup reads about this much more than it needs.
	spanBytes    = 32 << 10
	tailBytes    = 4 << 20
	maxTailBytes = 32 << 20

	// entryMemory is what an entry takes in memory besides its data.
	entryMemory = 128
)

// terms lists where each term starts, in ascending order.
type terms []position

// position names an entry.
type position struct{ index, term uint64 }

// upTo counts the terms that start at or before index.
func (t terms) upTo(index uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].index > index })
}

func (t terms) at(index uint64) uint64 { return t[t.upTo(index)-1].term }

func (t *terms) add(index, term uint64) {
	if (*t)[len(*t)-1].term != term {
		*t = append(*t, position{index, term})
	}
}

// cut drops the terms of entries after index.
func (t *terms) cut(index uint64) { *t = (*t)[:t.upTo(index)] }

// forget drops the terms of entries before index.
func (t *terms) forget(index uint64) { *t = (*t)[t.upTo(index)-1:] }

// span is a run of frames in one segment. The frames hold consecutive entries
// up to last, and perhaps more that have since been replaced.
type span struct {
	segment    *segment
	start, end int64
	last       uint64
	saved      int64 // bytes, by compressing
}

func (s span) weight() int64 { return s.end - s.start + s.saved }

// decode checks the span's frames until out is full, and adds the entries from lo up to hi.
func (s span) decode(data []byte, lo, hi uint64, out *page) error {
	for at := s.start; at < s.end && !out.full; {
		f, ok := s.segment.decodeFrame(data[at-s.start:], at)
		if !ok || !f.collect(lo, hi, out) {
			return fmt.Errorf("%s: frame at byte %d: %w", s.segment.path, at, vfs.ErrDamaged)
		}
		at = f.end
	}
	return nil
}

// spans finds entries on disk. It is in ascending order.
type spans []span

// read adds the entries in [lo, hi) to out. The spans must lie in one segment.
func (s spans) read(lo, hi uint64, out *page) error {
	start := s[0].start
	data := make([]byte, s[len(s)-1].end-start)
	if err := s[0].segment.readAt(data, start); err != nil {
		return err
	}
	for _, one := range s {
		if err := one.decode(data[one.start-start:one.end-start], lo, min(hi, one.last+1), out); err != nil {
			return err
		}
		lo = one.last + 1
	}
	return nil
}

// before counts the spans that end before index.
func (s spans) before(index uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].last >= index })
}

func (s spans) holding(index uint64) span { return s[s.before(index)] }

// forget drops the spans that hold nothing after index.
func (s *spans) forget(index uint64) { *s = (*s)[s.before(index+1):] }

// add records a durable frame, whose entries replace those after f.prev.
func (s *spans) add(in *segment, f *frame) {
	last := f.prev.index + f.count
	if n := len(*s); n > 0 {
		top := &(*s)[n-1]
		switch {
		case top.last > f.prev.index:
			i := s.before(f.prev.index)
			(*s)[i].last = f.prev.index
			*s = (*s)[:i+1]
		case top.segment == in && top.end == f.start && top.weight() < spanBytes:
			top.end, top.last, top.saved = f.end, last, top.saved+f.saved
			return
		}
	}
	if f.count > 0 {
		*s = append(*s, span{segment: in, start: f.start, end: f.end, last: last, saved: f.saved})
	}
}

// tail holds consecutive entries that end at the log's last index.
type tail struct {
	entries []*raftpb.Entry
	bytes   int
	// inflow is a decaying sum of the bytes added up to a moment. At a steady rate it is those of loadTime.
	inflow float64
	added  time.Time
}

func (t *tail) has(index uint64) bool {
	return len(t.entries) > 0 && index >= t.entries[0].GetIndex()
}

// from returns the entries from index on.
func (t *tail) from(index uint64) []*raftpb.Entry {
	if !t.has(index) {
		return t.entries
	}
	return t.entries[index-t.entries[0].GetIndex():]
}

func (t *tail) add(entries []*raftpb.Entry, now time.Time) {
	bytes := memoryOf(entries)
	t.entries, t.bytes = append(t.entries, entries...), t.bytes+bytes
	t.inflow *= math.Exp(-float64(now.Sub(t.added)) / float64(loadTime))
	t.inflow, t.added = t.inflow+float64(bytes), now
}

// cut drops the entries after index.
func (t *tail) cut(index uint64) {
	gone := t.from(index + 1)
	t.entries = t.entries[:len(t.entries)-len(gone)]
	t.drop(gone)
}

// shrink drops the entries up to done, and those up to stable that do not fit.
// Those after commit take no room: raft bounds them, and has yet to use them.
func (t *tail) shrink(done, stable, commit uint64) {
	room := min(max(int(t.inflow)/int(loadTime/tailTime), tailBytes), maxTailBytes) + memoryOf(t.from(commit+1))
	for t.has(done) || t.has(stable) && t.bytes > room {
		t.drop(t.entries[:1])
		t.entries = t.entries[1:]
	}
}

func (t *tail) drop(gone []*raftpb.Entry) {
	t.bytes -= memoryOf(gone)
	clear(gone)
}

func memoryOf(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += entryMemory + len(e.GetData())
	}
	return bytes
}
