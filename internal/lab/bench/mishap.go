package bench

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// Mishap is a second fault, in the middle of a swap. It strikes the leader or the donor.
type Mishap string

// transferPatience is how long a mishap waits for a transfer to begin.
const transferPatience = 15 * time.Second

func (m Mishap) happens() bool  { return m != "" && m != "none" }
func (m Mishap) silences() bool { return strings.HasPrefix(string(m), "silence-") }

// strike waits until the file is on its way, and makes the mishap happen. A killed
// replica stays down, and a disk hangs for good. A silenced one loses its peers without being told, and gets
// them back from the function that strike returns.
func (r *run) strike(ctx context.Context) (undo func(), err error) {
	casualty, undo := r.awaitDonor(ctx), func() {}
	if casualty == nil {
		return undo, nil // which fails a gate
	}
	how, atLeader := parseBlow(r.Mishap)
	if atLeader {
		casualty = r.leader
	}
	if err := r.doom(ctx, casualty); err != nil {
		return undo, err
	}
	r.result.Casualty, r.result.Timeline.Mishap = string(r.Mishap)+": "+casualty.Name, r.now()
	switch how {
	case hang:
		err = r.bed.HangDisk(casualty)
	case silence:
		r.bed.Cluster.Partition(cluster.BlackHole, casualty.Node)
		undo = func() { r.bed.Reconnect(0, casualty.Node) }
	case kill:
		casualty.Node.Kill()
	}
	return undo, err
}

// awaitDonor finds the replica that is sending a file, or nil if none starts to.
func (r *run) awaitDonor(ctx context.Context) (donor *testbed.Replica) {
	ctx, cancel := context.WithTimeout(ctx, transferPatience)
	defer cancel()
	_ = cluster.Poll(ctx, func() error {
		for _, replica := range r.bed.Replicas {
			if replica != r.victim && replica.Sending(ctx) {
				donor = replica
				return nil
			}
		}
		return errors.New("no replica is sending a file")
	})
	return donor
}

// bystander is a replica that no fault has struck, and the first leader if possible.
func (r *run) bystander() *testbed.Replica {
	for _, replica := range slices.Concat([]*testbed.Replica{r.leader}, r.bed.Replicas) {
		if replica != nil && replica != r.victim && !r.casualties.has(replica) {
			return replica
		}
	}
	return r.victim // the only one that is monitored
}
