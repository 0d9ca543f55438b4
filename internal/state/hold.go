package state

import (
	"bytes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// heldKey has the version that is held.
var heldKey = []byte("held")

// HoldVersion encodes the entry that keeps the cluster's version where it is, or lets it rise again.
func HoldVersion(hold bool) Command {
	var body byte
	if hold {
		body = 1
	}
	return append(envelope{kind: kindHoldVersion, credential: Server}.seal(1), body)
}

// VersionHeld reports whether [HoldVersion] holds the cluster's version as of r.
func VersionHeld(r backend.Reader) (bool, error) {
	stored, err := r.Get(schema.MetaBucket, heldKey)
	if stored == nil {
		return false, err
	}
	now, err := ClusterVersion(r)
	return bytes.Equal(stored, schema.AppendInt(nil, int64(now))), err
}

func (u *update) holdVersion(body []byte) error {
	now, err := ClusterVersion(u.r)
	switch {
	case err != nil:
		return err
	case len(body) != 1:
		return schema.ErrMalformed
	case body[0] == 0:
		u.batch.Delete(schema.MetaBucket, heldKey)
	default:
		u.batch.Put(schema.MetaBucket, heldKey, schema.AppendInt(nil, int64(now)))
	}
	return nil
}
