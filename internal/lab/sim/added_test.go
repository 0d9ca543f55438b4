//go:build !race

package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
)

// Only the leader has met the added voter, and after the rollback only the others hear it.
//
// Promises: disk-1, disk-2.
func TestAnAddedVoterThatIsRolledBackToItsEmptyDiskGetsAnotherID(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		o.useUsualSettings()
		leader, rest := o.machines[0], o.machines[1:]
		o.makeLeader(leader, o.machines)
		added := []*machine{o.newMachine("added")}
		m, cut := added[0], cluster.Link{Cut: cluster.Reset}
		m.config.InitialCluster = foundersOf(append(added, o.machines...)...)
		o.await(leader, "add a member", func(ctx context.Context) error { return tryAdd(ctx, leader, m.PeerURL(), false) })
		o.connect(added, o.machines, cut)
		o.must(m.StartAsExisting())
		time.Sleep(5 * time.Second)
		empty := m.picture()
		o.connect(added, []*machine{leader}, cluster.Link{})
		old := o.votingID(m)
		o.write(m)

		o.revertUnseen(empty)
		o.connect(added, []*machine{leader}, cut)
		o.connect(added, rest, cluster.Link{})
		o.must(m.StartAsExisting())
		for range 1000 {
			if id, _ := datadir.IdentityIn(m.DataDir()); id.Cluster != 0 && id.Member == old {
				o.must(fmt.Errorf("the empty disk is admitted under its old ID, %x", old))
			}
			time.Sleep(10 * time.Millisecond)
		}
		o.connect(added, o.machines, cluster.Link{})
		o.votingID(m)
	})
}
