package seed

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/storage/backend"
)

// candidate is a disk with data, which Accept may use.
type candidate struct {
	disk    datadir.Disk
	cluster uint64
	// witness is set for a disk that was compared with its cluster before it was kept, as that of a replaced voter is.
	witness bool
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
		if err := all[0].requireCovers(other, dir); err != nil {
			return "", err
		}
	}
	return all[0].disk, nil
}

// requireCovers refuses to go on from this disk unless it is known to have every write of another.
func (c candidate) requireCovers(other candidate, dir *datadir.Dir) error {
	milestone, _ := other.disk.Milestone() // without one, the operator is asked
	var kinship rollcall.Kinship
	err := c.disk.Read(func(file backend.Reader) (err error) {
		kinship, err = rollcall.KinshipOf(file, c.History, other.History, milestone)
		return err
	})
	if err != nil {
		return err
	}
	switch rollcall.RankOf(c.ranked(), other.ranked(), kinship) {
	case rollcall.Covered:
		return nil
	case rollcall.Unproven:
		if other.witness {
			return nil
		}
		return fmt.Errorf("%v is compacted past %v, and so cannot show that it has all of that disk's writes. "+
			"It does, unless voters were rolled back with their memory: "+
			"move the one that you do not want out of %s, and accept again", c, other, dir.Path())
	}
	return fmt.Errorf("%v and %v may each have writes that the other lacks: "+
		"move the one that you do not want out of %s, and accept again", c, other, dir.Path())
}

func (c candidate) ranked() rollcall.Disk {
	return rollcall.Disk{Cluster: c.cluster, History: c.History}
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
			all = append(all, candidate{disk, cluster, id.Witness || disk.KeptForDamage(), history})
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
