package state

import (
	"math"
	"testing"

	"github.com/swapline/swapline/internal/state/schema"
)

// A renewal that searches the file costs the applier ten times as much as one that does not, and allocates.
func TestTheLongestLeaseIsRenewedFromMemory(t *testing.T) {
	n := newNode(t)
	b := n.Begin()
	longest := LeaseChange{
		LeaseStamp: LeaseStamp{1, Unstamped}, TTL: maxTTL, Owner: math.MaxUint64, Client: math.MaxUint32,
	}
	storeLease(b, longest)
	b.Publish()
	n.flush()
	b, room := n.Begin(), make([]byte, 0, 64)
	allocations := testing.AllocsPerRun(10, func() {
		_, err := b.Recall(schema.LeaseBucket, 1, room)
		n.check(err)
	})
	same(t, "allocations", allocations, 0)
}
