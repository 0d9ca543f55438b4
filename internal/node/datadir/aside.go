package datadir

import "github.com/swapline/swapline/internal/storage/raftlog"

// SetAsideWithData returns the last disk that a read replica has set aside with a storage file
// of the whole store, unless its cluster has rejected that state.
func (d *Dir) SetAsideWithData() (_ Disk, ok bool) {
	for _, disk := range []Disk{d.doubtedAgain(), d.Doubted()} {
		id, unreadable := disk.Identity()
		_, mark, err := disk.Origin()
		if err == nil && mark.Index > 0 && (id.ReadReplica || unreadable != nil) && !id.Keep && disk.RequireWhole() == nil {
			return disk, true
		}
	}
	return "", false
}

// SetAsideReach reports whether a disk that was set aside may have data which its cluster has not rejected.
// It also returns the last index that such a disk of this cluster is known to have had.
func (d *Dir) SetAsideReach(cluster uint64) (last uint64, mayHaveData bool) {
	for _, disk := range []Disk{d.doubtedAgain(), d.Doubted()} {
		if id, _ := disk.Identity(); id.Keep { // it may be missing or damaged
			continue
		}
		of, history, err := disk.History()
		if mayHaveData = mayHaveData || err != nil || history.Last > 0; of == cluster {
			end, _ := raftlog.End(disk.Log()) // entries may follow a bad one
			last = max(last, history.Last, end)
		}
	}
	return last, mayHaveData
}
