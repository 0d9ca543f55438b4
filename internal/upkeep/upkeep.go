// Package upkeep is what a cluster does for itself in the background: raising its
// version, compacting history, keeping within the quota and comparing replicas.
// Each type has one job. The leader decides, and acts through the log, so that
// replicas with other settings or files of other sizes still stay alike.
package upkeep

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Replica is what upkeep needs of the replica that it runs on.
type Replica struct {
	Store *store.Store
	// Leading reports whether the replica leads its cluster just now.
	Leading func() bool
	// Propose commits a command on the leader, ahead of clients' writes that wait.
	Propose func(context.Context, state.Command) error
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func (r Replica) mark() backend.Mark { return r.Store.Backend.Mark() }

func (r Replica) request(ctx context.Context, req proto.Message) error {
	command, err := state.Internal(req)
	if err != nil {
		return err
	}
	return r.Propose(ctx, command)
}

// compact raises the floor, unless it is that high already.
func (r Replica) compact(ctx context.Context, floor int64) error {
	if floor <= max(r.mark().Floor, 1) {
		return nil
	}
	err := r.request(ctx, &pb.CompactionRequest{Revision: floor})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return nil // a client came first
	}
	return err
}
