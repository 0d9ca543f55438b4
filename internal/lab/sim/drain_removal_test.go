//go:build !race

package sim

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/torture"
)

// Both have been told that they are safe to stop, and the two that are left of four would be no majority.
func TestNoVoterIsRemovedThatTwoDrainsHaveCountedOn(t *testing.T) {
	playSeeded(t, 1, 5, 0, func(o operator) {
		o.install(torture.Load{})
		at, drained, surplus := o.machines[0], o.machines[1:3], o.machines[4]
		id := o.votingID(surplus)
		o.drain(drained[0])
		o.drain(drained[1])
		err := o.call(func(ctx context.Context) error { return tryRemove(ctx, at, id) })
		o.require(errors.Is(err, rpctypes.ErrGRPCUnhealthy), "the removal gives %v", err)
		o.restart(drained[0])
		o.remove(at, surplus)
	})
}
