package store_test

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"os"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

var (
	must = storetest.Must
	self = state.Member{ID: 1}
)

// logPuts appends writes from first to last, with a vote for member 9 in their term.
func logPuts(d storetest.Disk, first, last, term uint64) {
	for i := first; i <= last; i++ {
		d.Append([]*raftpb.Entry{{Index: new(i), Term: &term, Data: storetest.Put(i)}}, &raftpb.HardState{Term: &term, Vote: new(uint64(9))})
	}
}

// enqueuePuts returns a channel that is closed once the applier is done with the writes.
func enqueuePuts(d storetest.Disk, first, last, term uint64, done func(state.Result)) <-chan struct{} {
	var entries []apply.Entry
	for i := first; i <= last; i++ {
		entries = append(entries, apply.Entry{Index: i, Term: term, Command: storetest.Put(i), Done: done})
	}
	finished := make(chan struct{})
	d.Applier.Enqueue(entries, func([]state.Member) { close(finished) })
	return finished
}

func reopen(t *testing.T, d storetest.Disk) (storetest.Disk, error) {
	d.Stop()
	return storetest.Open(t, d.Dir.Path(), store.Retention{})
}

func TestARestartContinuesTheLogFromTheFile(t *testing.T) {
	type position struct{ first, last, term, vote, commit uint64 }
	for name, c := range map[string]struct {
		crash func(*testing.T, storetest.Disk)
		want  position
	}{
		"the log is ahead": {
			func(_ *testing.T, d storetest.Disk) { <-enqueuePuts(d, 2, 3, 2, nil) },
			position{first: 2, last: 5, term: 2, vote: 9, commit: 3},
		},
		"applied entries were never synced": {
			func(_ *testing.T, d storetest.Disk) { logPuts(d, 6, 8, 2); <-enqueuePuts(d, 2, 8, 2, nil) },
			position{first: 9, last: 8, term: 2, vote: 9, commit: 8},
		},
		"and had overwritten the log's end": {
			func(_ *testing.T, d storetest.Disk) { logPuts(d, 2, 3, 4); <-enqueuePuts(d, 2, 3, 4, nil) },
			position{first: 4, last: 3, term: 4, commit: 3},
		},
		"a swap stopped after its commit point": {
			func(t *testing.T, d storetest.Disk) { must(t, d.Stage(t, 20, 2, self).Commit()) },
			position{first: 21, last: 20, term: 2, vote: 9, commit: 20},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := storetest.Found(t, store.Retention{}, self)
			logPuts(d, 2, 5, 2)
			must(t, d.Log.Sync())
			c.crash(t, d)
			d, err := reopen(t, d)
			must(t, err)
			hard := d.Log.HardState()
			storetest.Equal(t, "log", position{d.FirstIndex(), d.LastIndex(), hard.GetTerm(), hard.GetVote(), hard.GetCommit()}, c.want)
		})
	}
}

func TestADiskThatLacksAPartIsDoubted(t *testing.T) {
	for name, lose := range map[string]func(datadir.Disk) error{
		"log":      func(d datadir.Disk) error { return os.RemoveAll(d.Log()) },
		"file":     func(d datadir.Disk) error { return os.RemoveAll(d.State()) },
		"identity": func(d datadir.Disk) error { return os.Remove(string(d) + "/identity.json") },
		"restored file, before its first start": func(d datadir.Disk) error {
			contents, err := d.Contents(context.Background())
			err = errors.Join(err, d.SaveIdentity(datadir.Identity{Seed: &datadir.Seed{Contents: contents}}))
			return errors.Join(err, os.RemoveAll(d.Log()), os.RemoveAll(d.State()))
		},
	} {
		d := storetest.Found(t, store.Retention{}, self)
		d.Stop()
		must(t, lose(d.Dir.Live()))
		for range 2 { // the first start must not cover the loss up
			if _, err := reopen(t, d); !store.Doubted(err) {
				t.Errorf("opening a disk without its %s gave %v", name, err)
			}
		}
	}
}

func TestEntriesThatASwapOvertookAreSkipped(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, self)
	must(t, d.Swap(t.Context(), d.Stage(t, 20, 2, self)))
	var results []state.Result
	<-enqueuePuts(d, 19, 21, 2, func(r state.Result) { results = append(results, r) })
	if len(results) != 3 || results[0].Err == nil || results[1].Err == nil || results[2].Revision != 21 {
		t.Errorf("results are %+v, want two unknown outcomes and then revision 21", results)
	}
}

func TestTrimmingSparesWhatTheFileOrAPeerNeeds(t *testing.T) {
	d := storetest.Found(t, store.Retention{Every: 10, Keep: 2}, self)
	logPuts(d, 2, 30, 2)
	must(t, d.Log.Sync())
	d.Trim(30, store.NoHold)
	storetest.Equal(t, "first index with nothing in the file", d.FirstIndex(), 2)

	<-enqueuePuts(d, 2, 30, 2, nil)
	must(t, d.Backend.Flush(t.Context()))
	d.Trim(30, 12)
	storetest.Equal(t, "first index under a hold", d.FirstIndex(), 13)
	d.Trim(30, store.NoHold)
	storetest.Equal(t, "first index", d.FirstIndex(), 29)
}

// writeDurably logs and applies a request so many times.
func writeDurably(t *testing.T, d storetest.Disk, count int, request proto.Message) {
	command, err := state.Internal(request)
	must(t, err)
	for range count {
		entry := &raftpb.Entry{Index: new(d.LastIndex() + 1), Term: new(uint64(1)), Data: command}
		applied := make(chan struct{})
		d.Append([]*raftpb.Entry{entry}, nil)
		d.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
		<-applied
	}
	must(t, errors.Join(d.Log.Sync(), d.Backend.Flush(t.Context())))
}

func TestTheLogWaitsForAnAbsentVoterWhileItIsCheaperThanTheFile(t *testing.T) {
	const entryBytes = 128 << 10
	d := storetest.Found(t, store.Retention{}, self)
	put := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, entryBytes)}
	rand.Read(put.Value)
	writeDurably(t, d, 60, put)
	left := d.LastIndex()
	writeAndTrim := func(count int) {
		writeDurably(t, d, count, put)
		d.Retain(2 * entryBytes)
		d.Trim(d.LastIndex(), store.NoHold, 5, left, d.LastIndex())
	}

	writeAndTrim(20)
	if first := d.FirstIndex(); first > left || first < left-3 {
		t.Errorf("the log starts at %d, for a voter that left at %d", first, left)
	}
	writeAndTrim(20)
	if kept := d.LastIndex() - d.FirstIndex(); kept > 3 {
		t.Errorf("%d entries are kept for a voter that lacks two fifths of the file", kept)
	}
}

func TestAPeerHoldsTheLogUntilThatIsTwiceTheFile(t *testing.T) {
	d := storetest.Found(t, store.Retention{Every: 10, Keep: 2}, self)
	writeAndTrim := func(count int, request proto.Message) {
		writeDurably(t, d, count, request)
		for range 2 {
			d.ShrinkLeastHeld()
			d.Trim(d.LastIndex(), 1)
		}
	}
	value := make([]byte, 100<<10)
	writeAndTrim(20, &pb.PutRequest{Key: []byte("key"), Value: value})
	onlyLogged := &pb.PutRequest{Key: []byte("key"), Value: value, Lease: 404}
	writeAndTrim(15, onlyLogged)
	storetest.Equal(t, "first index, with a log of under two files", d.FirstIndex(), 2)
	writeAndTrim(40, onlyLogged)
	if kept := d.LastIndex() - d.FirstIndex(); kept < 38 || kept > 46 {
		t.Errorf("%d entries are held, and the file has 20", kept)
	}
}

func TestAHoldIsSizedByTheFileAndTheDisk(t *testing.T) {
	const GiB = 1 << 30
	for name, c := range map[string]struct{ file, log, free, want int64 }{
		"a small file":             {GiB / 8, GiB, 100 * GiB, 2 * GiB},
		"a large file":             {32 * GiB, GiB, 100 * GiB, 64 * GiB},
		"a disk of unknown size":   {32 * GiB, GiB, math.MaxInt64, 64 * GiB},
		"a small disk":             {32 * GiB, GiB, 7 * GiB, 6 * GiB},
		"the same, later":          {32 * GiB, 6 * GiB, 2 * GiB, 6 * GiB},
		"the file has grown on it": {32 * GiB, 4 * GiB, 0, 3 * GiB},
	} {
		storetest.Equal(t, name, store.MostHeld(c.file, c.log, c.free), c.want)
	}
}

func TestAFileOvertakesTheApplierAndLeavesTheLog(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, self)
	logPuts(d, 2, 30, 2)
	must(t, d.Log.Sync())
	must(t, d.Overtake(t.Context(), d.Stage(t, 20, 2, self), 5))
	storetest.Equal(t, "applied", d.Applier.Applied(), 20)

	d, err := reopen(t, d)
	must(t, err)
	storetest.Equal(t, "applied, first, last and origin", [...]uint64{d.Applier.Applied(), d.FirstIndex(), d.LastIndex(), d.Origin()}, [...]uint64{20, 2, 30, 5})
}

func TestAFileThatTheApplierHasPassedChangesNothing(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, self)
	logPuts(d, 2, 30, 2)
	file := d.Stage(t, 20, 2, self)
	defer file.Discard()
	<-enqueuePuts(d, 2, 25, 2, nil)
	if err := d.Overtake(t.Context(), file, 5); !errors.Is(err, backend.ErrStale) {
		t.Errorf("overtaking gave %v", err)
	}
	<-enqueuePuts(d, 26, 30, 2, nil)
	storetest.Equal(t, "applied and origin", [...]uint64{d.Applier.Applied(), d.Origin()}, [...]uint64{30, self.ID})
}
