package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

func applyAll(applier *apply.Applier, entries ...apply.Entry) {
	applied := make(chan struct{})
	applier.Enqueue(entries, func([]state.Member) { close(applied) })
	<-applied
}

// archiveOfARecopy is that of a mirror which has revisions 1 and 2, and then 9 and 10. All are in one file.
func archiveOfARecopy(t *testing.T) Dir {
	a, disk := openOnANewStore(t, t.TempDir())
	commit := func(commands ...state.Command) {
		for _, command := range commands {
			entry := &raftpb.Entry{Index: new(disk.Backend.Mark().Index + 1), Term: new(uint64(2)), Data: command}
			disk.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: entry.Term, Commit: entry.Index})
			applyAll(disk.Applier, apply.FromLog(entry))
		}
	}
	put := func(from, revision int64, m state.Mirrored) state.Command {
		kv := &mvccpb.KeyValue{Key: fmt.Append(nil, revision), CreateRevision: revision, ModRevision: revision, Version: 1}
		m.From, m.Changes = state.Position{Revision: from}, []state.Change{{KeyValue: kv}}
		return m.Encode()
	}
	copying, following := state.Migration{Phase: state.Copying}, state.Migration{Phase: state.Following}
	commit(state.Migrate(state.Migration{}, copying), state.Migrate(copying, following))
	r := &recorder{Archiver: a}
	must(t, r.resume())
	must(t, r.recordFile(t.Context()))
	must(t, (&baseKeeper{Archiver: a}).writeBase(t.Context(), 1))
	skip := state.Mirrored{From: state.Position{Revision: 5, Place: 1}, Show: 9, Compact: true}.Encode()
	commit(put(2, 2, state.Mirrored{Show: 2}), put(3, 5, state.Mirrored{}), skip, skip)
	commit(put(10, 10, state.Mirrored{Show: 10}))
	storetest.Equal(t, "the revision", disk.Backend.Mark().Revision, 10)
	r.closed = time.Time{} // so that the file is closed at once
	must(t, r.recordFile(t.Context()))
	return Dir(a.Dir)
}

// Promises: restore-10.
func TestRevisionsThatAMigrationSkippedAreAGapToEveryReader(t *testing.T) {
	dir := archiveOfARecopy(t)
	status, err := Inspect(t.Context(), dir, new(Progress))
	must(t, err)
	none := func(Point) bool { return false }
	walk := Walk{Source: dir, Scratch: t.TempDir(), Early: none, Late: none, Progress: new(Progress)}
	walk.Follow = replayWith(func([]apply.Entry, time.Time) {})
	walked, err := walk.Run(t.Context())
	must(t, err)
	for reader, spans := range map[string][]Span{"status": status.Spans, "history": walked.Legs} {
		var got []int64
		for _, s := range spans {
			got = append(got, s.From.Revision, s.To.Revision)
		}
		storetest.Equal(t, reader+"'s spans", fmt.Sprint(got), "[1 2 9 10]")
	}
	for revision := int64(2); revision <= 10; revision++ {
		opts := backup.Options{KeepRevision: true, EtcdIsGone: true}
		got, err := Restore(t.Context(), dir, t.TempDir(), Target{revision: revision}, opts, new(Progress))
		if 2 < revision && revision < 9 {
			if text := fmt.Sprint(err); !strings.Contains(text, "--until 2 ") || !strings.Contains(text, "--until 9 ") {
				t.Errorf("revision %d gave %v", revision, err)
			}
		} else if got.Revision != revision {
			t.Errorf("revision %d gave %v and %v", revision, got, err)
		}
	}
}

// replayWith returns a [Walk.Follow] that shows each run of entries to see.
func replayWith(see func([]apply.Entry, time.Time)) func(context.Context, *Leg) error {
	return func(ctx context.Context, leg *Leg) error {
		applier := apply.New(leg.Backend, func(backend.Reader) error { return nil })
		ctx, stop := context.WithCancel(ctx)
		stopped := make(chan error)
		go func() { stopped <- applier.Run(ctx, apply.Unobserved{}) }()
		err := leg.Replay(ctx, func(entries []apply.Entry, seen time.Time) error {
			see(entries, seen)
			applyAll(applier, entries...)
			return nil
		})
		stop()
		return errors.Join(err, <-stopped)
	}
}
