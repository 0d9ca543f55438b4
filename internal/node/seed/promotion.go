package seed

import (
	"cmp"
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
	// Vetted is set if each of the others was given up, or has no data. Release 5 refuses an order without it.
	Vetted bool
}

// FoundersOf returns those of the order that a disk is carrying out.
func FoundersOf(id datadir.Identity) map[string][]string {
	if id.Pledge == nil && id.Promoting() {
		return id.Seed.Peers
	}
	return id.Pledge
}

// Pledge saves an order, which [AcceptPledged] carries out. A disk that was accepted for an earlier one only changes
// its fellow founders, unless it has given way to one that may no longer be among them.
func Pledge(disk *store.Store, order Promotion) (accepted bool, _ error) {
	refusal := errors.New("this replica is not of the cluster that is to be replaced")
	err := disk.UpdateIdentity(func(id *datadir.Identity) {
		if id.Seed == nil || !id.Promoting() {
			if order.Regions.Replaced(id.Cluster) {
				id.Pledge, id.Regions, refusal = order.Founders, order.Regions, nil
			}
			return
		}
		dropped := slices.ContainsFunc(slices.Collect(maps.Keys(id.Seed.Peers)), func(name string) bool { return order.Founders[name] == nil })
		if aside, _ := outdone(disk.Dir, *id); id.Pledge != nil || dropped && aside != "" {
			id.Pledge = order.Founders
		}
		seed := *id.Seed
		seed.Peers = order.Founders
		id.Seed, id.Regions, accepted, refusal = &seed, order.Regions.Keeping(Committed(*id)), id.Pledge == nil, nil
	})
	return accepted, errors.Join(err, refusal)
}

// outdone returns the disk that a blank founder has set aside for a better one in this promotion, or "".
func outdone(dir *datadir.Dir, live datadir.Identity) (datadir.Disk, datadir.Identity) {
	if live.Seed == nil || live.Seed.Contents.Index > 0 {
		return "", datadir.Identity{}
	}
	ours, _ := live.Regions.LastTakeover()
	for _, disk := range slices.Backward(dir.Disks()) {
		id, _ := disk.Identity() // it may be missing or damaged
		if theirs, _ := id.Regions.LastTakeover(); id.Seed != nil && id.Seed.Contents.Index > 0 && theirs.Cluster == ours.Cluster {
			return disk, id
		}
	}
	return "", datadir.Identity{}
}

// conversions returns those that the live disk knows of. An order shows none, as a replica may have missed it.
// But a founder gives way, or records a founding, only once all are founders.
func conversions(dir *datadir.Dir) datadir.Conversions {
	id, _ := dir.Live().Identity() // it may be missing or damaged
	known := id.Converted
	if aside, _ := outdone(dir, id); id.Promoting() && aside != "" {
		known.Fellows = slices.Concat(slices.Collect(maps.Values(id.Seed.Peers))...)
	} else if _, mark, err := dir.Live().Origin(); err == nil && mark.Index == 0 && id.Founding != nil && id.Founding.Regions.Serial != 0 {
		for _, m := range id.Founding.Members {
			known.Fellows = append(known.Fellows, m.PeerURLs...)
		}
	}
	slices.Sort(known.Fellows)
	return known
}

// Committed returns the last revision that a founder's own disk knew to be committed, which its takeover has until the founding.
// A member's log may go on with entries in whose place another leader has acknowledged others. The fourth release notes none.
func Committed(id datadir.Identity) int64 {
	takeover, _ := id.Regions.LastTakeover()
	return takeover.Kept
}

// Keeps returns the revision up to which a founder has every write, if need be on the disk that it has set aside.
func Keeps(disk *store.Store) int64 {
	id := *disk.Identity()
	if disk.Applier.Applied() == 0 {
		_, former := outdone(disk.Dir, id)
		return Committed(former)
	}
	view := disk.Backend.Pin()
	defer view.Release()
	return cmp.Or(Committed(id), view.Mark().Revision)
}

// AcceptPledged makes a seed of a closed disk that has an order. A crash leaves that to be done again.
func AcceptPledged(ctx context.Context, dir *datadir.Dir, logger *slog.Logger) error {
	id, _ := dir.Live().Identity() // the store reports an unreadable one
	if id.Pledge == nil {
		return nil
	}
	logger.Warn("this region is being promoted by force: checking the disk, to bootstrap a cluster from it",
		"founders", slices.Sorted(maps.Keys(id.Pledge)))
	if aside, former := outdone(dir, id); aside != "" {
		former.Pledge, former.Regions = id.Pledge, id.Regions.Keeping(Committed(former))
		if err := aside.SaveIdentity(former); err != nil {
			return err
		}
		if err := dir.Reinstate(aside); err != nil {
			return err
		}
		id = former
	}
	if id.Cluster != 0 { // or else an earlier try has noted it, and may have applied more
		committed, err := committedOn(ctx, dir.Live(), id, logger)
		if err != nil && !store.Doubted(err) {
			return err
		}
		id.Regions = id.Regions.Keeping(committed)
	}
	seed := datadir.Seed{Peers: id.Pledge, Raise: true, Accepted: true, Absentees: datadir.Absentees{GiveUpReadReplicas: true}}
	return seedOrBlank(ctx, dir, datadir.Identity{Seed: &seed, Pledge: id.Pledge, Regions: id.Regions}, logger)
}

// committedOn returns the revision of a member's file, or that at the end of a read replica's log.
func committedOn(ctx context.Context, disk datadir.Disk, id datadir.Identity, logger *slog.Logger) (int64, error) {
	if id.ReadReplica && !id.WasMember {
		if err := applyLog(ctx, disk, id, logger); err != nil {
			return 0, err
		}
	}
	_, mark, err := disk.Origin()
	return mark.Revision, err
}
