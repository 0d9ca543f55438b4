//go:build faults

package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// The TTL is longer than three syncs, but in the log a keep-alive can wait for two batches and for the mark of a write.
//
// Promises: lease-4.
func TestSlowSyncsOfTheLogAndItsMarkEndNoLiveLease(t *testing.T) {
	const ttl, delay = 8, 2300 * time.Millisecond
	s := layOut(t, cluster.Options{
		Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"},
		Flags: []string{"--heartbeat-interval=500", "--election-timeout=5000"},
	})
	var disks []*fault.Disk
	for _, n := range s.Nodes() {
		disk, err := fault.NewDisk(t.TempDir(), n.DataDir)
		s.must(err)
		s.must(n.StartWith(nil, []string{disk.Env()}))
		disks = append(disks, disk)
	}
	s.whole(s.Nodes()...)
	_, followers := s.roles()
	h := s.holderAt(followers[0], "")
	h.hold(5, ttl)
	for _, disk := range disks {
		s.must(disk.Set(fault.Plan{Rules: slowSyncs(delay)}))
	}
	for began := time.Now(); time.Since(began) < 2*ttl*time.Second && len(h.lost) == 0; {
		asked := time.Now()
		if _, err := h.Put(s.within(patience), "busy", ""); err == nil && time.Since(asked) < 2*time.Second { // it may time out
			t.Fatal("the disks are quick, so the test shows nothing")
		}
	}
	for _, disk := range disks {
		s.must(disk.Set(fault.Plan{}))
	}
	h.keeps(0)
}

func slowSyncs(delay time.Duration) []fault.Rule {
	return []fault.Rule{
		{Step: "log.sync", Action: fault.Slow, Delay: delay},
		{Step: "log.mark.sync", Action: fault.Slow, Delay: delay},
	}
}

// stopLeaderOnSlowDisks requires a hand-over, and returns the first loss of a lease.
func stopLeaderOnSlowDisks(t *testing.T, ttl int64) error {
	s, setDisks := startOnFaultyDisks(t)
	leader, followers := s.roles()
	h := s.holderAt(followers[0], "")
	h.hold(5, ttl)
	setDisks(slowSyncs(500 * time.Millisecond)...)
	s.awaitMetric(leader, directRenewals, 1)
	s.put(leader, "under way", "")
	s.must(leader.Terminate(s.within(patience)))
	if log := leader.Log(); strings.Contains(log, "could not hand over") {
		t.Error("the leader did not hand over")
	}
	time.Sleep(time.Duration(ttl) * time.Second)
	setDisks()
	return h.firstLoss()
}

// Promises: lease-4.
func TestStoppingALeaderOnSlowDisksEndsNoLeaseOfSixteenSyncs(t *testing.T) {
	if err := stopLeaderOnSlowDisks(t, 8); err != nil {
		t.Error(err)
	}
}

// The TTL is ten syncs long, and the votes and the new leader's first entry take six.
//
// Promises: lease-4.
func TestStoppingALeaderOnSlowDisksEndsNoLiveLease(t *testing.T) {
	if err := stopLeaderOnSlowDisks(t, 5); err != nil {
		t.Error(err)
	}
}

// firstLoss names a lease that the client has given up, if there is one.
func (h *holder) firstLoss() error {
	if len(h.lost) == 0 {
		return nil
	}
	return fmt.Errorf("the holder lost lease %d", <-h.lost)
}
