package read

import (
	"context"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/storage/backend"
)

// PinLinearizable returns a view that has every write acknowledged before the call.
// It is nil if this replica's file is too old, so that only a peer could answer.
func (r *Reader) PinLinearizable(ctx context.Context) (*backend.View, error) {
	round, q := r.AwaitRound(batch.Prompt), &query{reader: r}
	if round.Err != nil {
		r.refuse(q, round.opened, r.load.Refusal(round.Err, 1))
		return nil, q.result.Err
	}
	if !r.file.holds(round.Index) && !r.soonReaches(ctx, round, q) {
		return nil, nil
	}
	return r.file.pin(), nil
}
