package seed

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
)

// candidate is a disk with data, which Accept may use.
type candidate struct {
	disk    datadir.Disk
	cluster uint64
	epoch.History
}

func (c candidate) String() string {
	return fmt.Sprintf("%s (cluster %x, term %d, index %d)", c.disk, c.cluster, c.Newest().Term, c.Last)
}

// newestDisk returns the sound disk of a directory that has every saved write
// that its others may have. That is the live one if none has data.
func newestDisk(ctx context.Context, dir *datadir.Dir, logger *slog.Logger) (datadir.Disk, error) {
	all, err := candidates(dir, logger)
	if err != nil || len(all) == 0 {
		return dir.Live(), err
	}
	slices.SortStableFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.Newest().Term, a.Newest().Term), cmp.Compare(b.Last, a.Last))
	})
	for ; len(all) > 1; all = all[1:] { // Accept verifies the one that is left
		if err := all[0].disk.Verify(ctx); err == nil {
			break
		} else if !store.Doubted(err) {
			return "", err
		} else {
			logger.Warn("a disk's storage file is damaged, so it is not used", "disk", all[0], "error", err)
		}
	}
	for _, other := range all[1:] {
		best, err := all[0].disk.DigestedFor(all[0].History, other.History)
		if err != nil {
			return "", err
		}
		if is := epoch.Rank(best, other.History); other.cluster != all[0].cluster || is != epoch.Equal && is != epoch.Behind {
			return "", fmt.Errorf("%v and %v may each have writes that the other lacks: "+
				"move the one that you do not want out of %s, and accept again", all[0], other, dir.Path())
		}
	}
	return all[0].disk, nil
}

// candidates returns the live disk and those that were set aside, if they have data.
// Kept disks count if they are of the same cluster as one of those.
func candidates(dir *datadir.Dir, logger *slog.Logger) (all []candidate, err error) {
	clusters := map[uint64]bool{}
	add := func(disk datadir.Disk) error {
		id, _ := disk.Identity() // it may be missing or damaged
		cluster, history, err := disk.History()
		clusters[id.Cluster], clusters[cluster] = true, true
		switch {
		case store.Doubted(err):
			logger.Warn("a disk's storage file is damaged, so it is not used", "disk", disk, "error", err)
		case err != nil:
			return err
		case disk.RequireWhole() != nil:
			logger.Warn("a disk has only some prefixes, so it is not used", "disk", disk)
		case id.Keep && disk != dir.Live():
			logger.Warn("a disk differed from the majority of its cluster, so it is not used: to go on from it, put it in the place of "+string(dir.Live()), "disk", disk)
		case history.Last > 0:
			all = append(all, candidate{disk, cluster, history})
		}
		return nil
	}
	for _, disk := range dir.Disks() {
		if err := add(disk); err != nil {
			return nil, err
		}
	}
	for _, path := range dir.Kept() {
		if cluster, _, err := datadir.Disk(path).Origin(); err != nil || cluster == 0 || !clusters[cluster] {
			continue
		}
		if err := add(datadir.Disk(path)); err != nil {
			return nil, err
		}
	}
	return all, nil
}
