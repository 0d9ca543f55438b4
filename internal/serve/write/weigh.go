package write

import (
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// Weigh returns what a command counts for in the queues, or why it must not enter
// the log. Once it is there, every replica has to apply it, at every start until
// it has. Each replica on the way to the leader judges by its own file.
//
// It also subjects the command to the quotas, whether or not this replica knows of any yet.
func Weigh(command state.Command, s *store.Store) (size int, err error) {
	version := s.Version()
	if err := command.Check(version); err != nil {
		return len(command), err
	}
	if command.Guard(version); !command.Expands() {
		return len(command), nil
	}
	view := s.Backend.Pin()
	defer view.Release()
	// The smallest budget has room for MaxBatchCost, so no command counts for more.
	return len(command) + int(min(command.Expansion(view, MaxBatchCost), MaxBatchCost)), nil
}
