package raftlog

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// failer is what testing.T and rapid.T share.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func options(dir string) Options {
	return Options{Dir: dir, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
}

func open(t failer, dir string) *Log {
	t.Helper()
	l, err := Open(options(dir))
	must(t, err)
	return l
}

// entry makes an entry whose data depends on its index and term.
func entry(index, term uint64, size int) *raftpb.Entry {
	e := &raftpb.Entry{Index: new(index), Term: new(term)}
	if size > 0 {
		e.Data = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(term)}).Read(e.Data)
	}
	if index%7 == 0 {
		e.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return e
}

// model is what a log should hold.
type model struct {
	base    position
	entries []*raftpb.Entry
	state   state
	note    []byte
}

func (m model) last() uint64 { return m.base.index + uint64(len(m.entries)) }

func (m model) term(index uint64) uint64 {
	if index == m.base.index {
		return m.base.term
	}
	return m.entries[index-m.base.index-1].GetTerm()
}

func (m model) between(lo, hi uint64) []*raftpb.Entry {
	return m.entries[lo-m.base.index-1 : hi-m.base.index-1]
}

// checkEntries compares a read with raft's rule: one entry, and more that fit.
func checkEntries(t failer, l *Log, want []*raftpb.Entry, maxSize uint64) {
	t.Helper()
	if len(want) == 0 {
		return
	}
	lo := want[0].GetIndex()
	got, err := l.Entries(lo, lo+uint64(len(want)), maxSize)
	must(t, err)
	size := uint64(0)
	for i, e := range want {
		if size += uint64(proto.Size(e)); i > 0 && size > maxSize {
			want = want[:i]
			break
		}
	}
	if !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		t.Fatalf("from %d within %d bytes: got %d entries that are not the %d appended", lo, maxSize, len(got), len(want))
	}
}

// machine drives a log and its model with the same random calls.
type machine struct {
	dir         string
	log         *Log
	now, synced model
	trimmed     uint64
	appended    bool
}

func (m *machine) append(t *rapid.T) {
	after := m.now.last()
	if rapid.IntRange(0, 4).Draw(t, "conflict") == 0 {
		after = rapid.Uint64Range(m.trimmed, after).Draw(t, "after")
		m.now.state.term++
	}
	var entries []*raftpb.Entry
	newEntry := entry
	if rapid.Bool().Draw(t, "text") {
		newEntry = textEntry
	}
	for i := range rapid.Uint64Range(1, 12).Draw(t, "count") {
		m.now.state.term += rapid.SampledFrom([]uint64{0, 0, 0, 0, 1}).Draw(t, "term")
		size := rapid.SampledFrom([]int{0, 1, 100, 5_000, 20_000, 150_000}).Draw(t, "size")
		entries = append(entries, newEntry(after+1+i, m.now.state.term, size))
	}
	m.now.entries = slices.Concat(m.now.between(m.now.base.index+1, after+1), entries)
	m.appended = true
	m.log.Append(entries, m.hardState())
}

func (m *machine) hardState() *raftpb.HardState {
	s := m.now.state
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)}
}

func (m *machine) vote(t *rapid.T) {
	m.now.state.vote = rapid.Uint64Range(0, 1).Draw(t, "vote")
	m.now.state.commit = rapid.Uint64Range(0, m.now.last()).Draw(t, "commit")
	m.log.Append(nil, m.hardState())
}

func (m *machine) setNote(t *rapid.T) {
	m.now.note = rapid.SliceOfN(rapid.Byte(), 0, 5).Draw(t, "note")
	m.log.SetNote(m.now.note)
}

func (m *machine) sync(t *rapid.T) {
	must(t, m.log.Sync())
	m.didSync()
}

func (m *machine) didSync() {
	if m.appended || m.now.state.term != m.synced.state.term || m.now.state.vote != m.synced.state.vote {
		m.now.state.counter++
	}
	m.synced, m.appended = m.now, false
}

func (m *machine) reset(t *rapid.T) {
	m.trimmed = rapid.Uint64Range(0, m.now.last()+5).Draw(t, "index")
	m.now.base, m.now.entries, m.appended = position{m.trimmed, m.now.state.term}, nil, false
	must(t, m.log.Reset(m.now.base.index, m.now.base.term))
	m.didSync()
}

func (m *machine) trim(t *rapid.T) {
	index := rapid.Uint64Range(0, m.now.last()).Draw(t, "index")
	m.trimmed = max(m.trimmed, index)
	m.log.Trim(index)
}

// forgetTail makes reads go to disk, as they do once the tail has moved on.
func (m *machine) forgetTail(*rapid.T) {
	m.log.tail.shrink(m.log.stable, m.log.stable, m.log.stable)
}

func (m *machine) reopen(t *rapid.T) {
	must(t, m.log.Close())
	var err error
	m.log, err = openReading(options(m.dir), rapid.SampledFrom([]int64{0, readAtStart}).Draw(t, "read"))
	must(t, err)
	first, _ := m.log.FirstIndex()
	if first > m.trimmed+1 {
		t.Fatalf("the log starts at %d, but was trimmed to %d", first, m.trimmed)
	}
	m.now, m.trimmed, m.appended = m.synced, first-1, false
	wantDigests(t, m.log, m.now.between(first, m.now.last()+1))
}

func (m *machine) check(t *rapid.T) {
	first, _ := m.log.FirstIndex()
	last, _ := m.log.LastIndex()
	if first != m.trimmed+1 || last != m.now.last() {
		t.Fatalf("holds [%d, %d], want [%d, %d]", first, last, m.trimmed+1, m.now.last())
	}
	if !proto.Equal(m.log.HardState(), m.hardState()) || m.log.Counter() != m.now.state.counter || !bytes.Equal(m.log.Note(), m.now.note) {
		t.Fatalf("state %+v and note %q, want %+v and %q", m.log.state, m.log.Note(), m.now.state, m.now.note)
	}
	for i := first - 1; i <= last; i++ {
		if term, err := m.log.Term(i); err != nil || term != m.now.term(i) {
			t.Fatalf("term of %d is %d (%v), want %d", i, term, err, m.now.term(i))
		}
	}
	if _, err := m.log.Term(last + 1); !errors.Is(err, raft.ErrUnavailable) {
		t.Fatalf("term past the end: %v", err)
	}
	if _, err := m.log.Entries(first-1, last+1, 0); !errors.Is(err, raft.ErrCompacted) {
		t.Fatalf("entries before the start: %v", err)
	}
	lo := rapid.Uint64Range(first, last+1).Draw(t, "lo")
	hi := rapid.Uint64Range(lo, last+1).Draw(t, "hi")
	checkEntries(t, m.log, m.now.between(lo, hi), rapid.SampledFrom([]uint64{0, 30_000, math.MaxUint64}).Draw(t, "max"))
	checkPages(t, m.log, m.now.between(lo, hi), rapid.SampledFrom([]uint64{0, 200_000, math.MaxUint64}).Draw(t, "page"))
}

func TestLogMatchesModel(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		m := &machine{dir: dir, log: open(t, dir)}
		defer func() { must(t, errors.Join(m.log.Close(), os.RemoveAll(dir))) }()
		t.Repeat(map[string]func(*rapid.T){
			"": m.check, "append": m.append, "vote": m.vote, "note": m.setNote, "sync": m.sync,
			"append and sync": func(t *rapid.T) { m.append(t); m.sync(t) },
			"reset":           m.reset, "trim": m.trim, "forget": m.forgetTail, "reopen": m.reopen,
			"upgrade": func(*rapid.T) { m.log.Upgrade() },
		})
		m.reopen(t)
		checkEntries(t, m.log, m.now.between(m.trimmed+1, m.now.last()+1), math.MaxUint64)
	})
}
