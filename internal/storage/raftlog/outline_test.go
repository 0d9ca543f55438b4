package raftlog

import (
	"log/slog"
	"reflect"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"
)

// outlineOf writes a log whose entries have these terms, and surveys it.
func outlineOf(t *testing.T, commit uint64, terms ...uint64) Outline {
	dir := t.TempDir()
	l, err := Open(Options{Dir: dir, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	if err != nil {
		t.Fatal(err)
	}
	var entries []*raftpb.Entry
	for i, term := range terms {
		entries = append(entries, &raftpb.Entry{Index: new(uint64(i + 1)), Term: new(term)})
	}
	l.Append(entries, &raftpb.HardState{Term: new(terms[len(terms)-1]), Commit: new(commit)})
	if err := l.Sync(); err != nil {
		t.Fatal(err)
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	o, err := Survey(dir, Position{1, terms[0]})
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestSurveyNamesTheCommitAndTheEndOfEachLaterTerm(t *testing.T) {
	want := Outline{Committed: Position{3, 2}, Ends: []Position{{4, 2}, {6, 5}}}
	if got := outlineOf(t, 3, 1, 1, 2, 2, 5, 5); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
