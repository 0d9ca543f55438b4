package state

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
)

// ErrNotUpgraded refuses a command whose kind is newer than the cluster's version.
var ErrNotUpgraded = status.Error(codes.Unavailable, "swapline: this request needs a newer release on every member")

// Check refuses a command that would stop a replica of a cluster at the given
// version. Nothing enters the log without it. Whatever else is wrong with a
// command, every replica refuses it alike when it is applied.
func (c Command) Check(cluster compat.Version) error {
	if len(c) < commandPrefix {
		return schema.ErrMalformed
	}
	if _, ok := c.Stamp(); ok != c.Stamped() {
		return schema.ErrMalformed
	}
	switch k := kind(c[1]); {
	case !c.known(), k == kindMembers: // a change of members must come in an entry of its own type
		return schema.ErrMalformed
	case k == kindRaiseVersion:
		e, err := c.open()
		if err != nil {
			return err
		}
		if to, err := decodeVersion(e.body); err != nil || to > compat.Newest {
			return schema.ErrMalformed
		}
	case compat.Version(c[0]) > cluster:
		return ErrNotUpgraded
	}
	return nil
}
