package schema

import (
	"encoding/binary"
	"fmt"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// ClusterID returns the cluster's ID, or 0 for a blank file.
func ClusterID(r backend.Reader) (uint64, error) {
	stored, err := r.Get(MetaBucket, ClusterKey)
	if stored == nil {
		return 0, err
	}
	if len(stored) != 8 {
		return 0, Damaged("malformed cluster ID")
	}
	return binary.BigEndian.Uint64(stored), nil
}

// ClusterVersion returns the cluster's version as of r.
//
// It is stored with the ID of the cluster that reached it. The first release
// carries the entry along unread when it founds a cluster from a later one's
// backup, and that cluster is at the first version.
func ClusterVersion(r backend.Reader) (compat.Version, error) {
	stored, err := r.Get(MetaBucket, ClusterVersionKey)
	if stored == nil {
		return compat.First, err
	}
	d := Decoder{Rest: stored}
	reachedBy, version := d.Uint(), compat.Version(d.Uint())
	if d.Bad {
		return 0, Damaged("malformed cluster version")
	}
	if cluster, err := ClusterID(r); err != nil || cluster != reachedBy {
		return compat.First, err
	}
	return version, CheckVersion(version)
}

// CheckVersion refuses a version that this build does not know.
func CheckVersion(v compat.Version) error {
	if v > compat.Newest {
		return fmt.Errorf("%w: the cluster is at version %d, and this build knows up to %d: upgrade it", vfs.ErrVersion, v, compat.Newest)
	}
	return nil
}
