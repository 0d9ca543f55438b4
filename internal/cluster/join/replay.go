package join

import (
	"context"
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// runBytes is how much of a log is read at a time.
const runBytes = 4 << 20

// runs yields consecutive entries, several at a time.
type runs = iter.Seq2[[]*raftpb.Entry, error]

// between yields a log's entries after one index, up to another.
func between(log *raftlog.Log, after, last uint64) runs {
	return func(yield func([]*raftpb.Entry, error) bool) {
		for after < last {
			entries, err := log.Entries(after+1, last+1, runBytes)
			if !yield(entries, err) || err != nil {
				return
			}
			after += uint64(len(entries))
		}
	}
}

// replay has a running applier apply entries that raft has not handed it.
func replay(ctx context.Context, applier *apply.Applier, entries runs) error {
	for run, err := range entries {
		if err != nil {
			return err
		}
		commands := make([]apply.Entry, len(run))
		for i, e := range run {
			commands[i] = apply.FromLog(e)
		}
		applier.Enqueue(commands, func([]state.Member) {})
		if err := applier.Await(ctx, run[len(run)-1].GetIndex()); err != nil {
			return err
		}
	}
	return nil
}
