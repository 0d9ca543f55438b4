package replica

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

var errNotPurged = status.Error(codes.Unavailable,
	"swapline: the file was defragmented, but this replica cannot prove that it has applied every compaction, so it may still hold compacted values")

// Defragment makes this replica's file as small as it can be, while it goes on serving. It succeeds
// only if the file has lost all that was compacted before the call. The caller must be root.
func (r *Replica) Defragment(ctx context.Context, c state.Credential) error {
	r.reads.AwaitRound(batch.Prompt) // which lets a follower apply a compaction that has just been acknowledged
	// A read at this file's floor fails if the cluster has a higher one, or cannot be asked.
	_, doubt := r.reads.Read(ctx, c, &pb.RangeRequest{Key: []byte{0}, Revision: max(r.mark().Floor, 1)}, read.Linearizable)
	// It goes ahead all the same, since it may need the room to catch up.
	if err := r.store.Backend.Defragment(ctx); err != nil || doubt == nil {
		return AsStatus(err)
	}
	index, err := r.reads.AwaitIndex(batch.Prompt)
	if err != nil {
		return errNotPurged
	}
	if err := r.store.Applier.Await(ctx, index); err != nil {
		return AsStatus(err)
	}
	return AsStatus(r.store.Backend.Defragment(ctx))
}

// Checkpoint pins a whole file, for a backup. It has every write acknowledged
// before the call: a replica that is cut off would hand out old ones unnoticed.
func (r *Replica) Checkpoint(ctx context.Context) (*backend.Checkpoint, error) {
	if r.Partial() {
		return nil, ErrPartial
	}
	index, err := r.reads.AwaitIndex(batch.Prompt)
	if err != nil || !r.Verdict().TrustsFile() {
		return nil, errNoBackup
	}
	if err := r.store.Applier.Await(ctx, index); err != nil {
		return nil, AsStatus(err)
	}
	checkpoint, err := r.store.Backend.Checkpoint(ctx)
	return checkpoint, AsStatus(err)
}
