package upkeep

import (
	"context"
	"errors"

	"github.com/swapline/swapline/internal/state"
)

// A Loss has the cluster skip the revisions of a history that an operator has given up on release 5.
// A watcher of either history is then told to read afresh, and no fencing token is repeated any more.
type Loss struct {
	Replica
	// Commit takes a command to the leader, which may have missed the operator's choice.
	Commit func(context.Context, state.Command) state.Result
}

// Tend asks for the skip until it has been applied.
func (l Loss) Tend(ctx context.Context) error {
	view := l.Store.Backend.Pin()
	floor, past := view.Mark().Floor, l.Store.Identity().Loss.Past
	view.Release()
	if floor >= past {
		return nil
	}
	if err := l.Commit(ctx, state.SkipRevisions(past)).Err; !errors.Is(err, state.ErrMirror) { // whose revisions are etcd's until the cut
		return err
	}
	return nil
}
