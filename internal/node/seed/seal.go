package seed

// A seal lets a storage file be restored without its log, so only a file that is known to have all of that gets one.

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// sealed reports whether a closed disk's storage file is known to have its seal.
func sealed(d datadir.Disk) bool {
	path, err := backend.NewestFile(d.State())
	if err != nil {
		return false
	}
	image, err := backend.OpenFile(path)
	return err == nil && image.Close() == nil && image.Sealed
}

// sealIfComplete follows [applyLog], and reports whether the log has nothing more to give.
// If there is no log, the file is complete only if it was so before.
func sealIfComplete(d datadir.Disk, wasComplete bool, logger *slog.Logger) (spent bool, _ error) {
	_, mark, err := d.Origin()
	if err != nil {
		return false, err
	}
	files, err := os.ReadDir(d.Log())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if !slices.ContainsFunc(files, func(f fs.DirEntry) bool { return raftlog.Owns(f.Name()) }) {
		if !wasComplete && mark.Index > 0 {
			logger.Warn("the log is missing, so the storage file may lack writes", "appliedUpTo", mark.Index)
			return true, nil
		}
	} else if end, err := logEnd(d, mark.Index, logger); store.Doubted(err) || err == nil && end > mark.Index {
		logger.Warn("not all of the log can be read, so the storage file may lack writes", "appliedUpTo", mark.Index, "damage", err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, backend.Seal(d.State())
}

// logEnd returns the index of the log's last entry. It fails if the log may have lost entries after applied.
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
	if applied > 0 && len(log.Note()) == 0 {
		err = &store.Doubt{Reason: "a start has put an empty log in the place of a missing one"}
	}
	return last, errors.Join(err, log.Close())
}
