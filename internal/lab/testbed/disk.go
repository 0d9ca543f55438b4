package testbed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// sectorBytes is the unit of a block device's statistics.
const sectorBytes = 512

// DiskUse is the disk work of a replica or a device: totals so far, or rates.
// What its source cannot say is zero.
type DiskUse struct {
	Read    float64 `json:"read_bytes,omitempty"`
	Written float64 `json:"written_bytes,omitempty"`
	// A replica's metrics give these three.
	Logged   float64 `json:"log_bytes,omitempty"`
	LogSyncs float64 `json:"log_syncs,omitempty"`
	Commits  float64 `json:"file_commits,omitempty"`
	// They also give these sizes, which have no rates.
	FileSize Bytes `json:"file_size,omitempty"`
	LogSize  Bytes `json:"log_size,omitempty"`
	// Only a device counts requests.
	Reads  float64 `json:"read_requests,omitempty"`
	Writes float64 `json:"write_requests,omitempty"`
}

// AddGrowth adds what grew between two readings, times a weight. A restart sets
// the counts back, and adds nothing.
func (d *DiskUse) AddGrowth(from, to DiskUse, weight float64) {
	before, after := from.fields(), to.fields()
	for i, field := range d.fields() {
		*field += weight * max(*after[i]-*before[i], 0)
	}
}

func (d *DiskUse) fields() []*float64 {
	return []*float64{&d.Read, &d.Written, &d.Logged, &d.LogSyncs, &d.Commits, &d.Reads, &d.Writes}
}

// Disk reads the replica's metrics and, if the testbed started it, /proc.
func (r *Replica) Disk(ctx context.Context) (DiskUse, error) {
	metrics, err := r.Metrics(ctx)
	use := DiskUse{
		Logged:   metrics["etcd_disk_wal_write_bytes_total"],
		LogSyncs: metrics["etcd_disk_wal_fsync_duration_seconds_count"],
		Commits:  metrics["etcd_disk_backend_commit_duration_seconds_count"],
		FileSize: Bytes(metrics["etcd_mvcc_db_total_size_in_bytes"]),
		LogSize:  Bytes(metrics["swapline_log_bytes"]),
	}
	if err != nil || r.Node == nil {
		return use, err
	}
	process, err := procfs.NewProc(r.Node.PID())
	if err != nil {
		return use, err
	}
	if counts, err := process.IO(); err == nil { // not every kernel keeps them
		use.Read, use.Written = float64(counts.ReadBytes), float64(counts.WriteBytes)
	}
	return use, nil
}

// Device reads the statistics of the block device under the cluster's directory,
// which include whatever else uses it. It fails if there is none, as on tmpfs.
func (t *Testbed) Device(context.Context) (use DiskUse, err error) {
	var dir unix.Stat_t
	if err := unix.Stat(t.Dir, &dir); err != nil {
		return use, err
	}
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(dir.Dev), unix.Minor(dir.Dev)))
	if err != nil {
		return use, err
	}
	var other float64
	_, err = fmt.Sscan(string(text), &use.Reads, &other, &use.Read, &other, &use.Writes, &other, &use.Written)
	use.Read, use.Written = use.Read*sectorBytes, use.Written*sectorBytes
	return use, err
}

// ForgetFiles takes the stopped replicas' files out of the page cache, which needs
// no privilege. They are synced first, so unlike a power cut it loses nothing.
func (t *Testbed) ForgetFiles() error {
	return filepath.WalkDir(t.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}

// SyncDisk waits until the file system under the cluster has finished what the set-up gave it,
// such as discarding the blocks of deleted files. That work would otherwise be in the first latencies.
func (t *Testbed) SyncDisk() error {
	if t.Cluster == nil {
		return nil
	}
	dir, err := os.Open(t.Dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}
