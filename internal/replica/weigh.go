package replica

import (
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// weigh returns what a command counts for in the queues, or why it must not enter
// the log. Once it is there, every replica has to apply it, at every start until
// it has. Each replica on the way to the leader judges by its own file.
func weigh(command state.Command, s *store.Store) (size int, err error) {
	if err = command.Check(s.Version().OrOldest()); err != nil || !command.Expands() {
		return len(command), err
	}
	view := s.Backend.Pin()
	defer view.Release()
	// The smallest budget has room for write.MaxBatchCost, so no command counts for more.
	return len(command) + int(min(command.Expansion(view, write.MaxBatchCost), write.MaxBatchCost)), nil
}

// work guesses how much work the applier will have with a command.
func (r *Replica) work(command state.Command) int64 {
	view := r.PinLocal()
	defer view.Release()
	return command.Work(view, state.LongWork)
}
