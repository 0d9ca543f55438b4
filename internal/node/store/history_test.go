package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestLandmarksOutlastTheLog(t *testing.T) {
	d := storetest.FoundAt(t, compat.Third, store.Retention{Every: 10, Keep: 2}, self)
	logPuts(d, 2, 9, 2)
	logPuts(d, 10, 30, 4)
	logPuts(d, 31, 32, 5) // not committed
	d.Append(nil, &raftpb.HardState{Term: new(uint64(5)), Commit: new(uint64(30))})
	must(t, d.Log.Sync())
	const want = "[{1 1} {2 2} {9 2} {10 4}]"
	storetest.Equal(t, "landmarks in the log", fmt.Sprint(d.History().TermBoundaries()), want)

	enqueuePuts(d, 2, 9, 2, nil)
	<-enqueuePuts(d, 10, 30, 4, nil)
	must(t, d.Backend.Flush(t.Context()))
	d.Trim(30, store.NoHold)
	storetest.Equal(t, "first index", d.FirstIndex(), 29)
	storetest.Equal(t, "landmarks after trimming", fmt.Sprint(d.History().TermBoundaries()), want)

	d, err := reopen(t, d)
	must(t, err)
	storetest.Equal(t, "saved landmarks", fmt.Sprint(d.Identity().Landmarks), want)
	storetest.Equal(t, "landmarks after a restart", fmt.Sprint(d.History().TermBoundaries()), want)
}

// lead commits and applies a leader's first entry.
func lead(d storetest.Disk, term, id uint64) {
	index := d.LastIndex() + 1
	entry := &raftpb.Entry{Index: &index, Term: &term, Data: state.OpenEpoch(id, 1)}
	d.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: &term, Commit: &index})
	applyEntries(d, entry)
}

func applyEntries(d storetest.Disk, entries ...*raftpb.Entry) {
	commands, applied := make([]apply.Entry, len(entries)), make(chan struct{})
	for i, e := range entries {
		commands[i] = apply.FromLog(e)
	}
	d.Applier.Enqueue(commands, func([]state.Member) { close(applied) })
	<-applied
}

func TestHistoryCoversTheFileAndTheLogsUncommittedEnd(t *testing.T) {
	d := storetest.Found(t, store.Retention{Every: 1}, self)
	lead(d, 2, 72)
	lead(d, 3, 73)
	must(t, d.Backend.Flush(t.Context()))
	for _, term := range []uint64{4, 5} { // the second replaces the first
		d.Append([]*raftpb.Entry{{Index: new(uint64(4)), Term: &term, Data: state.OpenEpoch(70+term, 1)}}, nil)
	}
	must(t, d.Log.Sync())
	d.Trim(3, store.NoHold)
	digest := epoch.Fingerprint(2, state.OpenEpoch(72, 1)) + epoch.Fingerprint(3, state.OpenEpoch(73, 1)) + epoch.Fingerprint(4, state.OpenEpoch(75, 1))
	want := fmt.Sprintf("{[{1 1 7 0} {2 2 72 1} {3 3 73 1} {4 5 75 1}] 3 4 {4 [%d]}}", digest)
	storetest.Equal(t, "the history", fmt.Sprint(d.History().DigestedAt(4)), want)

	d.Stop()
	_, closed, err := d.Dir.Live().History()
	must(t, err)
	storetest.Equal(t, "that of the closed disk", fmt.Sprint(closed.DigestedAt(4)), want)
	d, err = reopen(t, d)
	must(t, err)
	storetest.Equal(t, "that after a restart", fmt.Sprint(d.History().DigestedAt(4)), want)
}

// The version is raised at index 4, the first that the digest covers.
func TestDigestsDependOnNoBatchRestartOrSwap(t *testing.T) {
	var entries []*raftpb.Entry
	for i, command := range []state.Command{storetest.Put(2), storetest.Put(3), state.RaiseVersion(state.EpochsSince), storetest.Put(5), storetest.Put(6)} {
		entries = append(entries, &raftpb.Entry{Index: new(uint64(2 + i)), Term: new(uint64(2)), Data: command})
	}
	want := datadir.Digest(epoch.DigestAt(3, 0), entries[2:])
	for size := range len(entries) {
		d := storetest.FoundAt(t, compat.Third, store.Retention{}, self)
		d.Append(entries, &raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(6))})
		storetest.Equal(t, "digests at the third version", len(d.History().Digests.Sums), 0)
		for batch := range slices.Chunk(entries, size+1) {
			applyEntries(d, batch...)
		}
		storetest.Equal(t, "digests", fmt.Sprint(d.History().Digests.Since(3)), fmt.Sprint(want))
		must(t, errors.Join(d.Log.Sync(), d.Backend.Flush(t.Context())))
		d, err := reopen(t, d)
		must(t, err)
		storetest.Equal(t, "those after a restart", fmt.Sprint(d.History().Digests.Since(3)), fmt.Sprint(want))

		other := storetest.FoundAt(t, compat.Third, store.Retention{}, self)
		must(t, other.Swap(t.Context(), other.StageFrom(t, d)))
		storetest.Equal(t, "those after a swap", fmt.Sprint(other.History().Digests), fmt.Sprint(want.Only(6)))
	}
}

func TestAFileBringsItsLastEpochs(t *testing.T) {
	d, donor := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
	for term := range uint64(epoch.Kept + 10) {
		lead(donor, 2+term, 100+term)
	}
	must(t, d.Swap(t.Context(), d.StageFrom(t, donor)))
	storetest.Equal(t, "epochs", len(d.History().Epochs), epoch.Kept)
	storetest.Equal(t, "the donor's history", epoch.Compare(d.History(), donor.History()), epoch.Equal)
}

func TestALogOfAnotherHistoryThanTheFileIsDoubted(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, self)
	lead(d, 2, 72)
	d.Log.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2)), Data: state.OpenEpoch(99, 1)}}, nil)
	must(t, d.Log.Sync())
	_, err := reopen(t, d)
	storetest.Equal(t, "in doubt", store.Doubted(err), true)
}

// The disk has the founding and one more entry, of epoch 72 in term 2.
func TestOnlyAFileThatHasGoneOnFromTheDiskIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		id, laterEpochs uint64
		refused         bool
	}{
		"the same history":            {72, 3, false},
		"another leader in that term": {99, 3, true},
		"the same, far on":            {72, epoch.Kept, false},
		"another leader, far on":      {99, epoch.Kept, true},
	} {
		d, donor := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
		lead(d, 2, 72)
		lead(donor, 2, c.id)
		for i := range c.laterEpochs {
			lead(donor, 3+i, 100+i)
		}
		file := d.StageFrom(t, donor)
		storetest.Equal(t, name, errors.Is(store.RequireContinuation(d.Store, file.View()), epoch.ErrForked), c.refused)
		file.Discard()
	}
}

func TestASoundDiskThatMissedVeryManyElectionsTakesAFile(t *testing.T) {
	d, donor := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
	lead(d, 2, 72)
	for i := range uint64(epoch.Kept + 1) {
		lead(donor, 2+i, 72+i)
	}
	file := d.StageFrom(t, donor)
	defer file.Discard()
	must(t, store.RequireContinuation(d.Store, file.View()))

	run(d, 1, blank)
	if !errors.Is(store.RequireContinuation(d.Store, file.View()), epoch.ErrForked) {
		t.Error("a disk that has more of that epoch takes the file too")
	}
}

func TestABlankDiskHasTheHistoryThatAdmittedItUntilItsFirstFile(t *testing.T) {
	d, err := storetest.Open(t, t.TempDir(), store.Retention{})
	must(t, err)
	must(t, d.UpdateIdentity(func(id *datadir.Identity) {
		id.Admitted = epoch.Entry(1, 1, storetest.Cluster).Open(epoch.Epoch{First: 2, Term: 2, Opened: 1})
	}))
	d, err = reopen(t, d)
	must(t, err)
	storetest.Equal(t, "its last index after a restart", d.History().Last, 2)
	must(t, d.Swap(t.Context(), d.Stage(t, 9, 2, self)))
	storetest.Equal(t, "that after the swap", d.History().Last, 9)
}

// run commits and applies commands in the term 2, a few at a time.
func run(d storetest.Disk, count int, command func(index uint64) state.Command) {
	var entries []*raftpb.Entry
	for index := d.LastIndex() + 1; len(entries) < count; index++ {
		entries = append(entries, &raftpb.Entry{Index: &index, Term: new(uint64(2)), Data: command(index)})
	}
	d.Append(entries, &raftpb.HardState{Term: new(uint64(2)), Commit: new(d.LastIndex() + uint64(count))})
	for batch := range slices.Chunk(entries, 50) {
		applyEntries(d, batch...)
	}
}

func blank(uint64) state.Command { return nil }

// The donor's leader may have been reverted with its memory, so the epochs are the same.
//
// Promises: fork-3.
func TestAFileShowsAForkWithinAnEpochAtAnyDistance(t *testing.T) {
	oneLost := func(index uint64) state.Command {
		if index == 200 {
			return storetest.Put(0)
		}
		return storetest.Put(index)
	}
	for name, c := range map[string]struct {
		theirs  func(index uint64) state.Command
		idle    int
		refused bool
	}{
		"the same entries":                    {storetest.Put, 0, false},
		"the same entries, and an idle while": {storetest.Put, 300, false},
		"one other entry":                     {oneLost, 0, true},
		"one other entry, and an idle while":  {oneLost, 300, true},
		"no revisions in place of those lost": {blank, 0, true},
	} {
		d, donor := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
		run(d, 300, storetest.Put)
		run(donor, 300, c.theirs)
		run(d, c.idle, blank)
		run(donor, 600, blank)
		run(donor, 600, storetest.Put)
		file := d.StageFrom(t, donor)
		err := store.RequireContinuation(d.Store, file.View())
		storetest.Equal(t, name, errors.Is(err, epoch.ErrForked), c.refused)
		storetest.Equal(t, name+": the disk is given up", store.Doubted(err), false)
		file.Discard()
	}
}

func TestAFileKeepsDigestsOnlyWhileItKeepsTheirRevisions(t *testing.T) {
	d, laggard := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
	kept := func(index uint64) bool {
		view := d.Backend.Pin()
		defer view.Release()
		got, err := state.DigestAt(view, index)
		must(t, err)
		return len(got.Sums) > 0 && slices.Equal(got.Sums, d.History().Digests.Only(index).Sums)
	}
	run(laggard, 200, storetest.Put)
	run(d, 1000, storetest.Put)
	run(d, 1000, blank)
	storetest.Equal(t, "kept at a revision", kept(200), true)
	storetest.Equal(t, "kept in an idle while", kept(1500), false)

	run(d, 1, func(uint64) state.Command {
		command, err := state.Internal(&pb.CompactionRequest{Revision: 900})
		must(t, err)
		return command
	})
	must(t, d.Backend.AwaitSwept(t.Context(), 900))
	storetest.Equal(t, "kept at a compacted revision", kept(700), false)
	storetest.Equal(t, "kept at the compaction", kept(900), true)
	file := laggard.StageFrom(t, d)
	defer file.Discard()
	must(t, store.RequireContinuation(laggard.Store, file.View()))
}

// The disk has applied its last entry twice, as a bug might.
func TestAFileWithTheSameEntriesAndAnotherStateIsNoConflict(t *testing.T) {
	d, donor := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
	run(d, 10, storetest.Put)
	run(donor, 10, storetest.Put)
	batch := d.Backend.Begin()
	_, err := state.Apply(batch, batch.Mark().Index, batch.Mark().Term, storetest.Put(0), false, new(state.Effects))
	must(t, err)
	batch.Publish()
	run(donor, 5, blank)
	file := d.StageFrom(t, donor)
	defer file.Discard()
	storetest.Equal(t, "the disk is in doubt", store.Doubted(store.RequireContinuation(d.Store, file.View())), true)
}
