package datadir

import (
	"os"
	"path/filepath"
	"strings"
)

const (
	// EtcdName names the directory that etcd keeps its data in. Every release looks into it before it opens a
	// data directory, so a link of that name can lead an old one over a tripwire: see package counterfile.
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
