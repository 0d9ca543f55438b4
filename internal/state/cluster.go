package state

import (
	"fmt"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// ClusterVersion returns the cluster's version as of r.
//
// It is stored with the ID of the cluster that reached it. The first release
// carries the entry along unread when it founds a cluster from a later one's
// backup, and that cluster is at the first version.
func ClusterVersion(r backend.Reader) (compat.Version, error) {
	stored, err := r.Get(metaBucket, clusterVersionKey)
	if stored == nil {
		return compat.First, err
	}
	d := decoder{rest: stored}
	reachedBy, version := d.uint(), compat.Version(d.uint())
	if d.bad {
		return 0, damaged("malformed cluster version")
	}
	if cluster, err := ClusterID(r); err != nil || cluster != reachedBy {
		return compat.First, err
	}
	return version, checkVersion(version)
}

func checkVersion(v compat.Version) error {
	if v > compat.Newest {
		return fmt.Errorf("%w: the cluster is at version %d, and this build knows up to %d: upgrade it", vfs.ErrVersion, v, compat.Newest)
	}
	return nil
}

// SetClusterVersion raises the version in b. It never lowers it.
func SetClusterVersion(b *backend.Batch, to compat.Version) error {
	now, err := ClusterVersion(b)
	if err != nil || to <= now {
		return err
	}
	if err := checkVersion(to); err != nil {
		return err
	}
	cluster, err := ClusterID(b)
	if err == nil {
		b.Put(metaBucket, clusterVersionKey, appendInt(appendInt(nil, int64(cluster)), int64(to)))
	}
	return err
}

// RaiseVersion encodes the entry that raises the cluster's version.
func RaiseVersion(to compat.Version) Command {
	return appendInt(envelope{kind: kindRaiseVersion, credential: Server}.seal(1), int64(to))
}

func decodeVersion(body []byte) (compat.Version, error) {
	d := decoder{rest: body}
	v := compat.Version(d.uint())
	if d.bad {
		return 0, errMalformed
	}
	return v, nil
}

func (u *update) raiseVersion(body []byte) error {
	to, err := decodeVersion(body)
	if err != nil {
		return err
	}
	if from, err := ClusterVersion(u.r); err != nil {
		return err
	} else if from == compat.First && to > from {
		if err := u.beginClaimGrace(); err != nil {
			return err
		}
	}
	u.effects.Version = max(u.effects.Version, to)
	return SetClusterVersion(u.batch, to)
}
