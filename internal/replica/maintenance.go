package replica

import (
	"context"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/store"
)

// Maintenance carries out an operator's calls on this replica's file.
type Maintenance struct {
	store *store.Store
	reads *read.Reader
	sound func() bool
}

// Defragment makes this replica's file as small as it can be, while it goes on serving. The round
// lets a follower apply a compaction that has just been acknowledged. One that is
// behind or cut off goes ahead without it, since it may need the room.
func (m *Maintenance) Defragment(ctx context.Context) error {
	m.reads.AwaitRound(batch.Prompt)
	return AsStatus(m.store.Backend.Defragment(ctx))
}

// Checkpoint pins a whole file, for a backup. It has every write acknowledged
// before the call: a replica that is cut off would hand out old ones unnoticed.
func (m *Maintenance) Checkpoint(ctx context.Context) (*backend.Checkpoint, error) {
	index, err := m.reads.AwaitIndex(batch.Prompt)
	if err != nil || !m.sound() {
		return nil, errNoBackup
	}
	if err := m.store.Applier.Await(ctx, index); err != nil {
		return nil, AsStatus(err)
	}
	checkpoint, err := m.store.Backend.Checkpoint(ctx)
	return checkpoint, AsStatus(err)
}
