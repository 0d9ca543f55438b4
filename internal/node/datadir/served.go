package datadir

import (
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// ServedName is an empty file. Its time of modification tells the next start how long an outage has lasted.
const ServedName = "served"

// LastServed returns the last time that NoteServed was given, or the zero time.
func (d *Dir) LastServed() time.Time {
	info, err := vfs.Lstat(filepath.Join(d.path, ServedName))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// NoteServed syncs nothing. After a power cut an earlier time may remain, which only makes the outage look longer.
func (d *Dir) NoteServed(at time.Time) error { return vfs.Touch(filepath.Join(d.path, ServedName), at) }
