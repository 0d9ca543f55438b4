// Package maintenance does what an operator asks of a whole storage file, while the replica goes on serving.
package maintenance

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

var errNotPurged = status.Error(codes.Unavailable,
	"swapline: the file was defragmented, but this replica cannot prove that it has applied every compaction, so it may still hold compacted values")

var errNoBackup = status.Error(codes.Unavailable,
	"swapline: this replica cannot prove that its state is current: back up another, or stop this one and copy its data directory")

// File is a running replica's storage file.
type File struct {
	Store   *store.Store
	Reads   *read.Reader
	Verdict func() *health.Verdict
}

// Defragment makes this replica's file as small as it can be, while it goes on serving. It succeeds
// only if the file has lost all that was compacted before the call. The caller must be root.
func (f File) Defragment(ctx context.Context, c state.Credential) error {
	defer f.Store.EraseLog()
	f.Reads.AwaitRound(batch.Prompt) // which lets a follower apply a compaction that has just been acknowledged
	// A read at this file's floor fails if the cluster has a higher one, or cannot be asked.
	_, doubt := f.Reads.Read(ctx, c, &pb.RangeRequest{Key: []byte{0}, Revision: max(f.Store.Backend.Mark().Floor, 1)}, read.Linearizable)
	// It goes ahead all the same, since it may need the room to catch up.
	if err := f.Store.Backend.Defragment(ctx); err != nil || doubt == nil {
		return refusal.AsStatus(err)
	}
	index, err := f.Reads.AwaitIndex(batch.Prompt)
	if err != nil {
		return errNotPurged
	}
	if err := f.Store.Applier.Await(ctx, index); err != nil {
		return refusal.AsStatus(err)
	}
	return refusal.AsStatus(f.Store.Backend.Defragment(ctx))
}

// Checkpoint pins a whole file, for a backup. It has every write acknowledged
// before the call: a replica that is cut off would hand out old ones unnoticed.
func (f File) Checkpoint(ctx context.Context) (*backend.Checkpoint, error) {
	if f.Store.Partial() {
		return nil, refusal.ErrPartial
	}
	index, err := f.Reads.AwaitIndex(batch.Prompt)
	if err != nil || !f.Verdict().TrustsFile() {
		return nil, errNoBackup
	}
	if err := f.Store.Applier.Await(ctx, index); err != nil {
		return nil, refusal.AsStatus(err)
	}
	checkpoint, err := f.Store.Backend.Checkpoint(ctx)
	if err != nil {
		return nil, refusal.AsStatus(err)
	}
	if err := checkpoint.Check(state.RequireCopied); err != nil { // as a restore would
		checkpoint.Release()
		return nil, refusal.AsStatus(err)
	}
	return checkpoint, nil
}
