//go:build faults

package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// startOnFaultyDisks is start for three voters. It returns the way to give all their disks a plan.
func startOnFaultyDisks(t *testing.T, flags ...string) (_ *stage, setAll func(...fault.Rule)) {
	t.Helper()
	s := layOut(t, cluster.Options{Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Flags: flags})
	var disks []*fault.Disk
	for _, n := range s.Nodes() {
		disk, err := fault.NewDisk(t.TempDir(), n.DataDir)
		s.must(err)
		s.must(n.StartWith(nil, []string{disk.Env()}))
		disks = append(disks, disk)
	}
	t.Cleanup(s.KillAll) // before the disks' directories go
	s.whole(s.Nodes()...)
	return s, func(rules ...fault.Rule) {
		for _, disk := range disks {
			s.must(disk.Set(fault.Plan{Rules: rules}))
		}
	}
}

// The holder renews its leases in turn, so only one has a keep-alive in the log during the stall.
//
// Promises: lease-4.
func TestStallOfEveryDiskEndsNoLeaseThatIsRenewedInTurn(t *testing.T) {
	const leases, ttl = 2, 3
	s, setDisks := startOnFaultyDisks(t)
	leader, _ := s.roles()
	for id := range int64(leases) {
		s.grant(leader, id+1, ttl)
	}
	var (
		done   atomic.Bool
		holder errgroup.Group
	)
	holder.Go(func() (err error) {
		for turn := int64(0); err == nil && !done.Load(); turn++ {
			err = renewOnce(t.Context(), leader, turn%leases+1)
			time.Sleep(100 * time.Millisecond)
		}
		return err
	})
	setDisks(fault.Rule{Step: "log.sync", Action: fault.Stall})
	time.Sleep(3 * ttl * time.Second)
	setDisks()
	time.Sleep(ttl * time.Second)
	done.Store(true)
	s.must(holder.Wait())
	s.eventually("an abandoned lease ends", func() error { return s.ended(leader, 1) })
}
