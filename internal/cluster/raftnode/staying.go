package raftnode

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// requireStayingMajority refuses to remove a voter on which a drain has counted. The drained voters may have been
// told that they are safe to stop, or else would wait for each other for good. Silence is for [changes.vet] to judge.
func (c *changes) requireStayingMajority(ctx context.Context, change state.MemberChange) error {
	n := c.node
	var voters, up []uint64
	n.drive(func() {
		if after, differ := c.votersAfter(change); differ && change.Kind == state.MemberRemove {
			voters, up = after, slices.DeleteFunc(slices.Clone(after), func(id uint64) bool { return !c.isUp(id) })
		}
	})
	leaves := make([]bool, len(up))
	var asking sync.WaitGroup
	for i, id := range up {
		asking.Go(func() { leaves[i] = n.mayLeave(ctx, id) })
	}
	asking.Wait()
	stays := func(id uint64) bool {
		i := slices.Index(up, id)
		return i >= 0 && !leaves[i]
	}
	if slices.Contains(leaves, true) && !hasMajority(voters, stays) {
		return rpctypes.ErrGRPCUnhealthy
	}
	return nil
}

// mayLeave reports whether a member says that it is stopping or being drained. Reports do not tell that from lagging.
func (n *Node) mayLeave(ctx context.Context, id uint64) bool {
	if id == n.id {
		return n.Health.MayLeave()
	}
	to := n.addressOf(id)
	ctx, cancel := context.WithTimeout(ctx, n.Network.Stretch(to, n.ElectionTimeout/2, 4))
	defer cancel()
	stays, err := n.Network.Call(ctx, to, peer.CallStays, nil)
	return err == nil && len(stays) == 0
}
