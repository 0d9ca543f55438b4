package replica

import (
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

var errWouldNotFit = status.Error(codes.ResourceExhausted,
	"swapline: applying this request would take more memory than the replica has: delete the range in parts")

// weigh returns what a command counts for in the queues, or why it must not enter
// the log. Once it is there, every replica has to apply it, at every start until
// it has. Each replica on the way to the leader judges by its own file and memory.
func weigh(command state.Command, s *store.Store) (size int, err error) {
	if err := command.Check(s.Version()); err != nil || !command.Expands() {
		return len(command), err
	}
	// The smallest budget has room for maxBatchCost, so no command counts for more.
	room, worthCounting := memory.Limit(), int64(maxBatchCost)
	if room < math.MaxInt64 {
		worthCounting = max(room, worthCounting)
	}
	view := s.Backend.Pin()
	defer view.Release()
	expansion := command.Expansion(view, worthCounting)
	if expansion > room {
		err = errWouldNotFit
	}
	return len(command) + int(min(expansion, maxBatchCost)), err
}
