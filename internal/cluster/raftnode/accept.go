package raftnode

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Accept turns a stopped member's disk, doubted or not, into the seed of a new
// cluster, and returns how far the seed goes. When the founders meet, the most
// advanced seed wins. An empty or damaged disk becomes a blank seed.
//
// The whole log is applied, since the disk may not have noted how much of it
// was committed. A write whose outcome was unknown can so take effect. Unless
// keepRevision is set, the new cluster starts above the old one's revisions.
func Accept(ctx context.Context, path string, keepRevision bool, logger *slog.Logger) (backend.Mark, error) {
	dir, err := datadir.Open(path)
	if err != nil {
		return backend.Mark{}, err
	}
	defer dir.Close()
	live := dir.Live()
	if id, _ := live.Identity(); id.ReadReplica {
		return backend.Mark{}, errors.New("this is a read replica's directory: it needs no accepting, and fetches a new file by itself")
	}
	if blank, err := isBlank(live); err != nil && !store.Doubted(err) {
		return backend.Mark{}, err
	} else if blank && dir.Doubted().Exists() {
		if err := dir.Reinstate(); err != nil {
			return backend.Mark{}, err
		}
	}

	mark, err := makeSeed(ctx, live, datadir.Seed{Raise: !keepRevision}, logger)
	if store.Doubted(err) {
		logger.Warn("the storage file is damaged, so this member will take the others' data", "error", err)
		return backend.Mark{}, store.SetAside(dir, &store.Doubt{Successor: &datadir.Identity{Seed: new(datadir.Seed)}})
	}
	return mark, err
}

// isBlank reports whether a disk has no state at all.
func isBlank(d datadir.Disk) (bool, error) {
	path, err := backend.NewestFile(d.State())
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	image, err := backend.OpenFile(path)
	if err != nil {
		return false, err
	}
	return image.Mark().Index == 0, image.Close()
}

func makeSeed(ctx context.Context, d datadir.Disk, seed datadir.Seed, logger *slog.Logger) (backend.Mark, error) {
	if err := vfs.Mkdir("datadir.layout", d.State()); err != nil {
		return backend.Mark{}, err
	}
	file, err := backend.Open(backend.Options{
		Dir: d.State(), Quota: acceptQuota, Sweep: state.Sweep, Fail: func(error) {}, // Close reports it
		Logger: logger, Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		return backend.Mark{}, err
	}
	if err := errors.Join(replayLog(ctx, d, file, logger), file.Close()); err != nil {
		return backend.Mark{}, err
	}
	// Without its log, the disk is in doubt under its old identity, should this be cut short.
	if err := vfs.RemoveAll("rejoin.drop", d.Log()); err != nil {
		return backend.Mark{}, err
	}
	return d.MakeSeed(ctx, seed)
}

// acceptQuota only sizes the file's mapping. No write is refused for it.
const acceptQuota = 64 << 30

// replayLog applies the entries that follow the storage file, as far as they can be read.
func replayLog(ctx context.Context, d datadir.Disk, file *backend.Handle, logger *slog.Logger) error {
	log, err := raftlog.Open(raftlog.Options{Dir: d.Log(), AllowCopy: true, Logger: logger, Metrics: prometheus.NewRegistry()})
	if store.Doubted(err) {
		logger.Warn("the log is damaged, so this member offers its storage file alone", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	defer log.Close()
	mark := file.Flushed()
	if term, _ := log.Term(mark.Index); term != mark.Term || mark.Index == 0 {
		return nil
	}
	last, _ := log.LastIndex()
	for next := mark.Index + 1; next <= last; {
		entries, err := log.Entries(next, last+1, maxApplyingBytes)
		if err != nil {
			return err
		}
		batch := file.Begin()
		for _, e := range entries {
			entry := ToApply(e)
			if _, err := state.Apply(batch, entry.Index, entry.Term, entry.Command, false, new(state.Effects)); err != nil {
				return err
			}
		}
		batch.Publish()
		if err := file.Flush(ctx); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
	return nil
}
