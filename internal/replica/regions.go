package replica

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

var errMigrating = status.Error(codes.FailedPrecondition, "swapline: finish the migration from etcd first")

// Regions connects a replica to package region.
type Regions struct{ r *Replica }

// Regions is this replica's part in moving the voters between regions.
func (r *Replica) Regions() Regions { return Regions{r} }

// takeRole decides between a member and a read replica. With a region the disk says which, and an empty one asks the cluster.
func (g Regions) takeRole(dir *datadir.Dir) error {
	c := &g.r.config
	if c.readReplica = len(c.Follow) > 0; c.Region == "" {
		return nil
	}
	err := join.AcceptPledged(g.r.life, dir, c.Logger)
	id, _ := dir.Live().Identity() // the store reports an unreadable one
	c.readReplica = id.ReadReplica
	return err
}

func (g Regions) wire() {
	r, c := g.r, g.r.config
	working := r.health.InTouch
	if r.follower != nil {
		working = func() bool { return r.follower.Position().Current }
	}
	r.regions = region.New(region.Options{
		Name: c.Name, Region: c.Region, PeerURLs: c.PeerURLs, Store: r.store, Network: r.network, Node: r.node, Outpost: r.outpost,
		Working: working, Commit: r.commitAndApply, Stop: r.stop, Logger: c.Logger,
	})
}

// Reopening is closed when the replica is to change its role. The caller then stops it as usual, and Run returns ErrRejoin.
func (g Regions) Reopening() <-chan struct{} { return g.r.regions.Reopening() }

// Prepare returns nil if this replica's own file may say who can give such an order.
func (g Regions) Prepare(verb region.Verb) error {
	switch {
	case g.r.store.Applier.Applied() == 0: // a blank file has no users, and would let anybody
		return read.ErrBehind
	case verb.NeedsLeader():
		return g.r.Current(read.Linearizable)
	}
	return nil
}

// Order follows Prepare.
func (g Regions) Order(ctx context.Context, c state.Credential, order region.Order) (region.Report, error) {
	if err := g.r.reads.MayAdministerHere(ctx, c); err != nil {
		return region.Report{}, err
	}
	if order.Verb == region.Register && g.r.migration.Active() {
		return region.Report{}, errMigrating
	}
	return g.r.regions.Obey(ctx, order)
}
