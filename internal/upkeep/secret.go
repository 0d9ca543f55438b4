package upkeep

import (
	"context"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// RetireSecret replaces a secret for tokens that is from before cluster version 6: see [state.RetireSecret].
func (r Replica) RetireSecret(ctx context.Context) error {
	for r.Leading() && r.Store.Version() >= compat.Sixth {
		view := r.Store.Backend.Pin()
		due, err := auth.HasOldSecret(view)
		view.Release()
		if err != nil || !due {
			return err
		}
		if err := r.Propose(ctx, state.RetireSecret()); err != nil {
			return err
		}
	}
	return nil
}
