package store_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait/waittest"
)

const erasedValue = "hunter2-the-erased-value"

func logHolds(t *testing.T, d storetest.Disk, value string) bool {
	paths, err := filepath.Glob(filepath.Join(d.Dir.Live().Log(), "*"))
	must(t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		content, err := os.ReadFile(path)
		return err != nil || bytes.Contains(content, []byte(value)) // a file that has just been renamed may hold it
	})
}

// rewriteOf puts a large value, and returns a rewrite that changes one byte of it.
func rewriteOf(t *testing.T, d storetest.Disk, size int) state.Command {
	key, value := []byte("large"), []byte(rand.Text())
	for len(value) < size {
		value = append(value, rand.Text()...)
	}
	writeDurably(t, d, 1, &pb.PutRequest{Key: key, Value: value})
	value[0]++
	unchanged := &pb.Compare{
		Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: d.Backend.Mark().Revision},
	}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
	txn := &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: []*pb.RequestOp{put}}
	swap, err := state.Request(state.Credential{}, txn)
	must(t, err)
	view := d.Backend.Pin()
	defer view.Release()
	rewrite := swap.AsRewrite(view)
	if rewrite == nil {
		t.Fatal("the swap is no rewrite")
	}
	return rewrite
}

func writeAndTrim(t *testing.T, d storetest.Disk, command state.Command, retained int64, awaited ...uint64) {
	entry := &raftpb.Entry{Index: new(d.LastIndex() + 1), Term: new(uint64(1)), Data: command}
	applied := make(chan struct{})
	d.Append([]*raftpb.Entry{entry}, nil)
	d.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
	<-applied
	must(t, d.Log.Sync())
	must(t, d.Backend.Flush(t.Context()))
	d.Retain(retained)
	d.Trim(d.LastIndex(), store.NoHold, awaited...)
}

// A replica that is away for a moment, such as an archiving one, needs those entries.
func TestNoErasureCutsTheLogBelowWhatItUsuallyKeeps(t *testing.T) {
	const size, retained = 32 << 10, 2 << 20
	const kept = retained / size
	d := storetest.Found(t, store.Retention{}, self)
	rewrite := rewriteOf(t, d, size)
	for i := range 3 * kept {
		if i%(kept-8) == 0 {
			d.EraseLog()
		}
		writeAndTrim(t, d, rewrite, retained)
		if first, left := d.FirstIndex(), d.LastIndex()+1-d.FirstIndex(); first > 2 && left < kept-1 {
			t.Fatalf("after %d writes the log has %d entries, and usually keeps %d", i, left, kept)
		}
	}
}

// Each run writes less than the log usually keeps, and together they write three times as much.
func TestAnErasedValueLeavesTheLogThoughTheReplicaKeepsRestarting(t *testing.T) {
	const size, retained = 32 << 10, 1 << 20
	d := storetest.Found(t, store.Retention{}, self)
	writeDurably(t, d, 1, &pb.PutRequest{Key: []byte("secret"), Value: []byte(erasedValue)})
	rewrite := rewriteOf(t, d, size)
	d.EraseLog()
	for range 4 {
		for range retained / size * 3 / 4 {
			writeAndTrim(t, d, rewrite, retained)
		}
		d.Stop()
		var err error
		d, err = storetest.Open(t, d.Dir.Path(), store.Retention{})
		must(t, err)
	}
	var fault error
	if logHolds(t, d, erasedValue) {
		fault = errors.New("the value is still in the log")
	}
	knownbug.Fails(t, fault)
}

func TestAnErasedValueLeavesTheLogThoughLaterWritesAreRewrites(t *testing.T) {
	const size, retained = 32 << 10, 2 << 20
	for name, restart := range map[string]bool{"in the same run": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			d := storetest.Found(t, store.Retention{}, self)
			writeDurably(t, d, 1, &pb.PutRequest{Key: []byte("secret"), Value: []byte(erasedValue)})
			rewrite, away := rewriteOf(t, d, size), d.LastIndex()
			d.EraseLog()
			if restart {
				d.Stop()
				var err error
				d, err = storetest.Open(t, d.Dir.Path(), store.Retention{})
				must(t, err)
			}
			write := func() { writeAndTrim(t, d, rewrite, retained, away) }
			for range retained/size - 2 {
				write()
			}
			storetest.Equal(t, "first index, before the usual amount is written", d.FirstIndex(), 2)
			// The log's next files are made in the background.
			waittest.Until(t, "the value to leave the log", func() bool {
				if d.LogSize() < retained/4 { // so that its own size never trims it
					write()
				}
				return !logHolds(t, d, erasedValue)
			})
		})
	}
}
