package seed

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// A region that is promoted by force founds a cluster as accepted disks do. Its replicas
// accept their own disks, and give up every replica that is not among the founders.

// Promotion is an operator's order to found that cluster.
type Promotion struct {
	// Regions is its record, whose last takeover is this one.
	Regions state.Regions
	// Founders maps the name of each replica that takes part to its peer URLs.
	Founders map[string][]string
}

// Pledge saves an order, which [AcceptPledged] carries out. A disk that was accepted for an earlier one only changes its fellow founders.
func Pledge(disk *store.Store, order Promotion) (accepted bool, _ error) {
	refusal := errors.New("this replica is not of the cluster that is to be replaced")
	err := disk.UpdateIdentity(func(id *datadir.Identity) {
		if accepted = id.Seed != nil && id.Promoting(); accepted {
			seed := *id.Seed
			seed.Peers = order.Founders
			id.Seed, id.Regions, refusal = &seed, order.Regions, nil
		} else if order.Regions.Replaced(id.Cluster) {
			id.Pledge, id.Regions, refusal = order.Founders, order.Regions, nil
		}
	})
	return accepted, errors.Join(err, refusal)
}

// AcceptPledged makes a seed of a closed disk that has an order. A crash leaves that to be done again.
func AcceptPledged(ctx context.Context, dir *datadir.Dir, logger *slog.Logger) error {
	id, _ := dir.Live().Identity() // the store reports an unreadable one
	if id.Pledge == nil {
		return nil
	}
	logger.Warn("this region is being promoted by force: checking the disk, to found a cluster from it", "founders", slices.Sorted(maps.Keys(id.Pledge)))
	seed := datadir.Seed{Peers: id.Pledge, Raise: true, Accepted: true, Absentees: datadir.Absentees{GiveUpReadReplicas: true}}
	return seedOrBlank(ctx, dir, datadir.Identity{Seed: &seed, Pledge: id.Pledge, Regions: id.Regions}, logger)
}
