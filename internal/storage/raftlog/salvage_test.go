package raftlog

import (
	"errors"
	"os"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/storage/vfs"
)

func wantSalvage(t failer, dir string, after position, want []*raftpb.Entry) {
	t.Helper()
	var got []*raftpb.Entry
	for entries, err := range Salvage(dir, after.index, after.term) {
		must(t, err)
		got = append(got, entries...)
	}
	if !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		t.Fatalf("after %v: got %d entries that are not the %d appended", after, len(got), len(want))
	}
}

func TestSalvageOfAnIntactLogIsTheLog(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		m := &machine{dir: dir, log: open(t, dir)}
		defer func() { must(t, os.RemoveAll(dir)) }()
		t.Repeat(map[string]func(*rapid.T){"append": m.append, "sync": m.sync, "reset": m.reset, "trim": m.trim})
		must(t, errors.Join(m.log.Sync(), m.log.Close()))
		from := rapid.Uint64Range(m.trimmed, m.now.last()).Draw(t, "from")
		wantSalvage(t, dir, position{from, m.now.term(from)}, m.now.between(from+1, m.now.last()+1))
	})
}

func TestSalvagePassesOverDamageAndStopsAtAGap(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	entries := fillSegments(t, l, 3) // two to a batch
	must(t, l.Close())
	edit(t, segmentPath(dir, 1), func(data []byte) []byte { data[100_000] ^= 1; return data }) // in the third batch
	wantOpenError(t, dir, vfs.ErrDamaged)
	wantSalvage(t, dir, position{1, 1}, entries[1:4])
	wantSalvage(t, dir, position{5, 1}, nil)
	wantSalvage(t, dir, position{6, 1}, entries[6:])
	wantSalvage(t, dir, position{6, 2}, nil)

	edit(t, segmentPath(dir, 1), func(data []byte) []byte { clear(data); return data })
	wantSalvage(t, dir, position{20, 1}, entries[20:])
}
