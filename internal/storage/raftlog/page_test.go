package raftlog

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// checkPages reads entries page by page.
func checkPages(t failer, l *Log, want []*raftpb.Entry, bytes uint64) {
	t.Helper()
	for len(want) > 0 {
		lo := want[0].GetIndex()
		got, err := l.Page(lo, lo+uint64(len(want)), bytes)
		must(t, err)
		same := func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }
		if len(got) == 0 || len(got) > len(want) || !slices.EqualFunc(got, want[:len(got)], same) {
			t.Fatalf("from %d: got %d entries that are not the first of the %d appended", lo, len(got), len(want))
		}
		want = want[len(got):]
	}
}

func TestAPageEndsWithTheLastFrameThatItRead(t *testing.T) {
	const entries, size, pageBytes = 400, 10 << 10, 600 << 10
	l := open(t, t.TempDir())
	defer func() { must(t, l.Close()) }()
	for index := range uint64(entries) {
		l.Append([]*raftpb.Entry{entry(index+1, 1, size)}, nil)
	}
	must(t, l.Sync())
	l.tail.shrink(l.stable, l.stable, l.stable)

	for next := uint64(1); next <= entries; {
		page, err := l.Page(next, entries+1, pageBytes)
		must(t, err)
		next += uint64(len(page))
		if l.spans.holding(next-1).last != next-1 {
			t.Fatalf("a page ends at entry %d, inside a span that the next has to read again", next-1)
		}
		if bytes := len(page) * size; bytes > pageBytes || bytes < pageBytes-2*frameBytes && next <= entries {
			t.Fatalf("a page has %d bytes, want about %d", bytes, pageBytes)
		}
	}
}
