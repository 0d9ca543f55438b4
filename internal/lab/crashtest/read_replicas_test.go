//go:build crashpoints

package crashtest

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

func TestReadReplicaWhoseLogHasNoRoomStopsTakingEntries(t *testing.T) {
	const applied, writes = "etcd_server_proposals_applied_total", 64
	t.Parallel()
	r := newRig(t, 1)
	r.serve()
	voter := r.victim
	r.stopLoad()
	r.victim = r.addReadReplica()
	r.converge()
	before, err := r.victim.Metric(t.Context(), applied)
	r.must(err)
	r.set(always("log.write", fault.NoSpace))
	r.write(voter, writes, 1<<20)
	time.Sleep(time.Second)
	after, err := r.victim.Metric(t.Context(), applied)
	if r.must(err); after-before > writes*3/4 {
		t.Errorf("it holds %v of %d large entries in memory", after-before, writes)
	}
	r.setAll(fault.Plan{})
	r.converge()
}

func TestReadReplicaThatHangsInATransferKeepsNoOtherWaiting(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.serve()
	voter := r.victim
	r.stopLoad()
	hung, sound := r.addReadReplica(), r.addReadReplica()
	for _, n := range r.Others(voter) {
		r.must(n.Wipe())
		r.must(r.disks[n.Index].Settle())
	}
	r.victim = hung
	r.set(always("stage.sync", fault.Stall))
	r.must(hung.Start())
	r.awaitFired("stage.sync")
	r.must(sound.Start())
	r.awaitMetric(sound, "swapline_snapshot_installs_total", 1)
	r.setAll(fault.Plan{})
	r.converge()
}
