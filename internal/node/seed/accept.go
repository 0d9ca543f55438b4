// Package seed prepares a stopped replica's disk to bootstrap a cluster: an empty one for `swapline init`, and one with
// data for `swapline accept` or a region's forced promotion.
//
// A new cluster can lose the writes of an old one, so it takes an operator's word. The seed is that word, recorded on
// the disk. Package join compares the seeds when their replicas meet.
package seed

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// acceptQuota only sizes the file's mapping. No write is refused for it.
const acceptQuota = 64 << 30

// Accepted describes a disk that waits to found a cluster.
type Accepted struct {
	// Mark is how far the disk goes, and Cluster is the one that wrote it. Both are zero for a blank disk.
	backend.Mark
	Cluster uint64
	// ReadReplica is set for a disk that founds nothing, and has only had its log applied.
	ReadReplica bool
	// Incomplete is set if the log is damaged or missing, so that the file may lack writes which the disk once had.
	Incomplete bool
	// Kept lists the paths that only an operator may delete.
	Kept []string
}

// AcceptOptions are an operator's choices, which must be the same for every founder.
type AcceptOptions struct {
	// KeepRevision is for disks that have every write. Otherwise the new cluster starts above the old one's revisions.
	KeepRevision bool
	datadir.Absentees
}

// Accept turns a stopped member's newest disk, doubted or not, into the seed of a
// new cluster. When the founders meet, the most advanced seed wins. An empty disk,
// or one whose storage file is damaged, becomes a blank seed.
//
// The whole log is applied, since the disk may not have noted how much of it
// was committed. A write whose outcome was unknown can so take effect.
func Accept(ctx context.Context, path string, opts AcceptOptions, logger *slog.Logger) (Accepted, error) {
	dir, err := datadir.Open(path)
	if err != nil {
		return Accepted{}, err
	}
	defer dir.Close()
	if err := dir.RequireNoRestore(); err != nil {
		return Accepted{}, err
	}
	live := dir.Live()
	if err := live.RequireWhole(); err != nil {
		return Accepted{}, err
	}
	if id, _ := live.Identity(); id.ReadReplica {
		return completeReadReplica(ctx, dir, logger)
	}
	converted := conversions(dir)
	newest, err := newestDisk(ctx, dir, logger)
	if err == nil {
		err = dir.Reinstate(newest)
	}
	if err != nil {
		return Accepted{}, err
	}

	seed := datadir.Seed{Raise: !opts.KeepRevision, Accepted: true, Absentees: opts.Absentees}
	if err := seedOrBlank(ctx, dir, datadir.Identity{Seed: &seed, Converted: converted}, logger); err != nil {
		return Accepted{}, err
	}
	if err := live.RequireOwnStore(); err != nil { // only now, as the log may have had the cut
		return Accepted{}, err
	}
	return describe(dir)
}

func describe(dir *datadir.Dir) (Accepted, error) {
	cluster, mark, err := dir.Live().Origin()
	return Accepted{Mark: mark, Cluster: cluster, Incomplete: mark.Index > 0 && !dir.Live().EndsAt(mark.Index), Kept: dir.Kept()}, err
}

// completeReadReplica applies the log, so that the file alone can be restored. All of it was committed.
func completeReadReplica(ctx context.Context, dir *datadir.Dir, logger *slog.Logger) (Accepted, error) {
	live := dir.Live()
	aside, hasData := dir.SetAsideWithData()
	if _, mark, _ := live.Origin(); mark.Index == 0 && hasData {
		if err := dir.Reinstate(aside); err != nil {
			return Accepted{}, err
		}
	}
	id, _ := live.Identity() // that of a disk which was set aside may be damaged
	id.ReadReplica = true
	_, history, err := live.History()
	if err != nil {
		return Accepted{}, err
	}
	complete := live.EndsAt(history.Last)
	if err = applyLog(ctx, live, id, logger); err == nil && complete {
		err = backend.Seal(live.State())
	}
	if err != nil {
		return Accepted{}, err
	}
	disk, err := describe(dir)
	if err == nil {
		id, err = live.Identity() // the log may have raised its version
	}
	if err != nil {
		return Accepted{}, err
	}
	id.AcceptedAt, disk.ReadReplica = disk.Index, true
	return disk, live.SaveIdentity(id)
}

// seedOrBlank gives the live disk the seed and the regions of a plan. Until that is done, it has the plan's pledge.
func seedOrBlank(ctx context.Context, dir *datadir.Dir, plan datadir.Identity, logger *slog.Logger) error {
	err := makeSeed(ctx, dir, plan, logger)
	if !store.Doubted(err) {
		return err
	}
	logger.Warn("the storage file is damaged, so this member will take the others' data", "error", err, "keptAt", dir.Doubted())
	return dir.Replace(Blank(plan))
}

// Blank returns the identity of an empty disk that founds in a seed's place.
func Blank(of datadir.Identity) datadir.Identity {
	return datadir.Identity{Seed: &datadir.Seed{Peers: of.Seed.Peers, Owner: of.Seed.Owner}, Regions: of.Regions, Converted: of.Converted}
}

func makeSeed(ctx context.Context, dir *datadir.Dir, plan datadir.Identity, logger *slog.Logger) error {
	live, seed := dir.Live(), *plan.Seed
	old, err := live.Identity()
	if errors.Is(err, vfs.ErrVersion) {
		return err
	}
	cluster, history, err := live.History()
	if err != nil {
		return err
	}
	if cluster != 0 && old.OtherThan(cluster) && datadir.Disk(live.Log()).Exists() {
		logger.Warn("the log is of another cluster than the storage file, so it is kept")
		if err := dir.Keep(live.Log()); err != nil {
			return err
		}
	}
	incomplete := history.Last > 0 && !live.EndsAt(history.Last)
	converted := plan.Converted
	converted.Own = old.Converted.Own || old.ReadReplica || old.Promoting() && history.Last > 0
	if cluster != 0 && !old.OtherThan(cluster) {
		seed.Owner = old.Owner()
	}
	// The file may get entries that were never committed. Should this be cut
	// short, the disk must not run under its old identity.
	disowned := datadir.Identity{Members: old.Members, Accepted: history, Incomplete: incomplete, Version: old.Version, Dispute: old.Dispute, Pledge: plan.Pledge, Regions: plan.Regions, Converted: converted}
	if err := applyLog(ctx, live, disowned, logger); err != nil {
		return err
	}
	// The log stays until the file is known to be sound.
	if err := live.Verify(ctx); err != nil {
		return err
	}
	if seed.Contents, err = live.Contents(ctx); err != nil {
		return err
	}
	applied := seed.Contents.Index
	end, err := logEnd(live, applied, logger)
	if store.Doubted(err) || err == nil && end > applied {
		logger.Warn("the log is damaged or does not follow the storage file, so it is kept", "appliedUpTo", applied, "damage", err)
		err = dir.Keep(live.Log())
	} else if err == nil {
		err = live.EraseLog()
	}
	if err != nil {
		return err
	}
	if old.Seed != nil && applied > 0 { // a restore may have given it another
		seed.Store = old.Seed.Store
	}
	if old.Dispute != nil {
		logger.Warn("this disk's state was in dispute, and may be the wrong one")
	}
	if incomplete {
		logger.Warn("the log was damaged or missing, so the storage file may lack writes", "appliedUpTo", applied)
	} else if err := backend.Seal(live.State()); err != nil {
		return err
	}
	return live.SaveIdentity(datadir.Identity{Seed: &seed, Accepted: history, Incomplete: incomplete, Dispute: old.Dispute, Regions: plan.Regions, Converted: converted})
}

// applyLog gives the disk an identity, and applies what follows the storage file in the log.
func applyLog(ctx context.Context, d datadir.Disk, id datadir.Identity, logger *slog.Logger) (err error) {
	file, err := backend.Open(backend.Options{
		Dir: d.State(), Quota: acceptQuota, Sweep: state.Sweep, Convert: state.Convert, Fail: func(error) {}, // Close reports it
		Logger: logger, Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	mark := file.Flushed()
	if err := d.SaveIdentity(id); err != nil || mark.Index == 0 {
		return err
	}
	applier := apply.New(file, func(batch backend.Reader) error {
		version, err := state.ClusterVersion(batch)
		if err != nil {
			return err
		}
		id.Version = max(id.Version, version)
		return d.SaveIdentity(id)
	})
	group, running := errgroup.WithContext(ctx)
	running, stop := context.WithCancel(running)
	group.Go(func() error { return applier.Run(running, apply.Unobserved{}) })
	group.Go(func() error {
		defer stop()
		if err := apply.Replay(running, applier, raftlog.Salvage(d.Log(), mark.Index, mark.Term)); err != nil {
			return err
		}
		return file.Flush(running)
	})
	return group.Wait()
}

// logEnd returns the index of the log's last entry, if that is after applied or the log is whole.
func logEnd(d datadir.Disk, applied uint64, logger *slog.Logger) (uint64, error) {
	// Opening would cut off the intact entries that follow a bad one, if no mark says that they were synced.
	if last, err := raftlog.End(d.Log()); err == nil && last > applied {
		return last, nil
	}
	log, err := raftlog.Open(raftlog.Options{Dir: d.Log(), AllowCopy: true, Logger: logger, Metrics: prometheus.NewRegistry()})
	if err != nil {
		return 0, err
	}
	last, _ := log.LastIndex()
	return last, log.Close()
}
