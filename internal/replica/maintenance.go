package replica

import (
	"context"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Defragment makes this replica's file as small as it can be, while it goes on serving. The round
// lets a follower apply a compaction that has just been acknowledged. One that is
// behind or cut off goes ahead without it, since it may need the room.
func (r *Replica) Defragment(ctx context.Context) error {
	r.reads.AwaitRound(batch.Prompt)
	return AsStatus(r.store.Backend.Defragment(ctx))
}

// Checkpoint pins a whole file, for a backup. It has every write acknowledged
// before the call: a replica that is cut off would hand out old ones unnoticed.
func (r *Replica) Checkpoint(ctx context.Context) (*backend.Checkpoint, error) {
	index, err := r.reads.AwaitIndex(batch.Prompt)
	if err != nil || !r.sound() {
		return nil, errNoBackup
	}
	if err := r.store.Applier.Await(ctx, index); err != nil {
		return nil, AsStatus(err)
	}
	checkpoint, err := r.store.Backend.Checkpoint(ctx)
	return checkpoint, AsStatus(err)
}
