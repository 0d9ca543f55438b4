package apply

import (
	"context"
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

// Replay has a running applier apply entries that raft has not handed it.
func Replay(ctx context.Context, applier *Applier, entries iter.Seq2[[]*raftpb.Entry, error]) error {
	for run, err := range entries {
		if err != nil {
			return err
		}
		commands := make([]Entry, len(run))
		for i, e := range run {
			commands[i] = FromLog(e)
		}
		applier.Enqueue(commands, func([]state.Member) {})
		if err := applier.Await(ctx, run[len(run)-1].GetIndex()); err != nil {
			return err
		}
	}
	return nil
}
