package datadir

import (
	"os"
	"path/filepath"
	"strings"
)

// At cluster version 3, releases 4 and 5 left a link called EtcdName in a data directory. It led to a "tripwire" off
// the volume, which showed whether release 3 had run on the disk. Such a link must not pass for etcd's data.

const (
	// EtcdName names the directory that etcd keeps its data in.
	EtcdName = "member"
	// TripwireSuffix ends the name of a tripwire.
	TripwireSuffix = ".tripwire"
)

// Tripwire returns the path of the tripwire that a data directory links to, or "". It does not trip it.
func Tripwire(dataDir string) string {
	if target, _ := os.Readlink(filepath.Join(dataDir, EtcdName)); strings.HasSuffix(target, TripwireSuffix) {
		return target
	}
	return ""
}

// RemoveTripwire deletes the link, if the directory has one.
func (d *Dir) RemoveTripwire() {
	if Tripwire(d.path) != "" {
		_ = os.Remove(filepath.Join(d.path, EtcdName)) // it does no harm if it stays
	}
}
