package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// A disk that an operator accepts may have stopped between two steps.
func TestFoundingFinishesAJob(t *testing.T) {
	members := []state.Member{{ID: 1}}
	for _, revision := range []int64{0, 1 << 40} {
		disk := storetest.Found(t, store.Retention{}, members...)
		storetest.BeginDeletion(t, disk.Backend)
		storetest.Must(t, disk.Applier.Found(storetest.Cluster+1, members, revision, compat.Newest))
		storetest.WantDeletionDone(t, disk.Backend)
	}
}

func TestCommandThatProvesLongBecomesAJob(t *testing.T) {
	const keys = 20_000 // what is left after a step is still long
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	commit := func(commands ...state.Command) []state.Result {
		entries, results, done := make([]apply.Entry, len(commands)), make([]state.Result, len(commands)), make(chan struct{})
		for i, command := range commands {
			entries[i] = apply.Entry{Index: disk.Applier.Applied() + uint64(i+1), Term: 1, Command: command, Done: func(r state.Result) { results[i] = r }}
		}
		disk.Applier.Enqueue(entries, func([]state.Member) { close(done) })
		select {
		case <-done:
		case <-ctx.Done():
			t.Fatal("the applier is stuck")
		}
		return results
	}
	var commands []state.Command
	for i := range keys {
		put, _ := state.Internal(&pb.PutRequest{Key: fmt.Append(nil, "job/", i)})
		commands = append(commands, put)
	}
	deletion, _ := state.Internal(&pb.DeleteRangeRequest{Key: []byte("job/"), RangeEnd: []byte("job0"), PrevKv: true})
	results := commit(append(commands, deletion, storetest.Put(1))...)
	storetest.Equal(t, "the deletion began a job", results[keys].BeganJob(), true)
	storetest.Equal(t, "the put behind it", results[keys+1].Err, state.ErrBehindJob)
	for {
		view := disk.Backend.Pin()
		step, err := new(state.Plan).Next(view, state.StepWork)
		view.Release()
		if storetest.Must(t, err); step == nil {
			break
		}
		commit(step)
	}
	result := results[keys].Finish(ctx)
	storetest.Must(t, result.Err)
	storetest.Equal(t, "previous values", len(result.Reply.(*pb.DeleteRangeResponse).PrevKvs), keys)
	storetest.WantDeletionDone(t, disk.Backend)
}
