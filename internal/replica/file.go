package replica

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

// wholeWork is the most that one entry may be asked for in a cluster without jobs. It is
// about 130,000 deletions or half a second, which the shortest lease outlasts.
const wholeWork = 16 * state.LongWork

// writtenFile implements [write.File].
type writtenFile struct{ *store.Store }

// Weigh also checks the command. Once it is in the log, every replica has to apply it, at
// every start until it has. Each replica on the way to the leader judges by its own file.
func (f writtenFile) Weigh(command state.Command) (size int, err error) {
	if err = command.Check(f.Version().OrOldest()); err != nil || !command.Expands() {
		return len(command), err
	}
	view := f.Backend.Pin()
	defer view.Release()
	// The smallest budget has room for write.MaxBatchCost, so no command counts for more.
	return len(command) + int(min(command.Expansion(view, write.MaxBatchCost), write.MaxBatchCost)), nil
}

func (f writtenFile) Work(command state.Command) int64 {
	if !command.Wide() {
		return command.Work(nil, state.LongWork)
	}
	view := f.Backend.Pin()
	defer view.Release()
	return command.Work(view, state.LongWork)
}

func (f writtenFile) TooLong(command state.Command) bool {
	if f.Version() >= compat.Fourth {
		return false
	}
	view := f.Backend.Pin()
	defer view.Release()
	return command.Work(view, wholeWork) > wholeWork
}

func (f writtenFile) LastLong() time.Time { return f.Applier.LastLong() }

func (f writtenFile) Fits(bytes int64) bool { return f.Backend.Fits(bytes) }

func (f writtenFile) Steps(ctx context.Context, count int, work int64) (steps []state.Command, _ error) {
	if err := f.Backend.AwaitSlack(ctx); err != nil {
		return nil, err
	}
	view := f.Backend.Pin()
	defer view.Release()
	var plan state.Plan
	for len(steps) < count {
		step, err := plan.Next(view, work)
		if step == nil || err != nil {
			return steps, err
		}
		steps = append(steps, step)
	}
	return steps, nil
}
