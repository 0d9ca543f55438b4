package raftlog

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"
)

func TestLandmarksAreOnlyCommittedEntriesOfTheLastRun(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(Options{Dir: dir, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	save := func(from, commit uint64, terms []uint64, want ...Position) {
		t.Helper()
		var entries []*raftpb.Entry
		for i, term := range terms {
			entries = append(entries, &raftpb.Entry{Index: new(from + uint64(i)), Term: new(term)})
		}
		l.Append(entries, &raftpb.HardState{Term: new(slices.Max(terms)), Commit: new(commit)})
		synced := l.Sync()
		got, err := Runs(dir)
		if errors.Join(synced, err) != nil || len(got) != 1 || !slices.Equal(got[0].TermBoundaries, want) {
			t.Fatalf("got %v, %v, %v, want %v", got, synced, err, want)
		}
	}
	save(1, 2, []uint64{1, 1, 2, 2}, Position{0, 0}, Position{1, 1})
	save(3, 4, []uint64{1, 3, 4}, Position{0, 0}, Position{1, 1}, Position{3, 1}, Position{4, 3})
	if err := l.Reset(9, 6); err != nil {
		t.Fatal(err)
	}
	save(10, 10, []uint64{7}, Position{9, 6}, Position{10, 7})
}
