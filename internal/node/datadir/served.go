package datadir

import (
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// ServedName is an empty file. Its time of modification tells the next start how long an outage has lasted.
const ServedName = "served"

// LastServed returns when the cluster last served before the directory was opened, or the zero time.
func (d *Dir) LastServed() time.Time { return d.lastServed }

// findLastServed goes by the log's last write if there is no record, as on a disk of release 5 or earlier.
func (d *Dir) findLastServed() (last time.Time) {
	if info, err := vfs.Lstat(filepath.Join(d.path, ServedName)); err == nil {
		return info.ModTime()
	}
	entries, _ := vfs.ReadDir(d.Live().Log()) // a new disk has none
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last
}

// NoteServed syncs nothing. After a power cut an earlier time may remain, which only makes the outage look longer.
func (d *Dir) NoteServed(at time.Time) error { return vfs.Touch(filepath.Join(d.path, ServedName), at) }
