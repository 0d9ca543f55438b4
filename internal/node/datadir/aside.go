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
		a, err := disk.Account()
		if a.Identity.Keep {
			continue
		}
		mayHaveData = mayHaveData || err != nil || a.mayHaveData()
		if a.Cluster == cluster || a.FileCluster == cluster {
			end, _ := raftlog.End(disk.Log()) // it may be of no known epoch
			last = max(last, a.Last(), end)
		}
	}
	return last, mayHaveData
}
