//go:build crashpoints

package crashtest

import (
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// After a failed sync, a restart reads from the kernel's cache what the disk never
// got. The power then goes in the first commit that builds on it.
//
// Promises: disk-10.
func TestFailedSyncThenRestartThenPowerCutLosesNothing(t *testing.T) {
	t.Parallel()
	for _, failure := range []fault.Rule{
		{Step: "flush.commit", Skip: 2, Action: fault.IOError},
		{Step: "flush.rootsync", Skip: 2, Action: fault.IOError},
		{Step: "flush.rootsync", Skip: 3, Action: fault.IOError},
		{Step: "log.sync", Skip: 2, Action: fault.IOError},
	} {
		t.Run(failure.Step, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			r.serve()
			member := r.memberOnDisk()
			r.set(fault.Plan{Rules: []fault.Rule{failure}})
			r.awaitExit()

			r.dieAfter("flush.root", r.start)
			r.set(fault.Plan{})
			r.victim.LoseCounter()
			r.must(r.disk().PowerCut())
			r.restarts = 1
			r.converge()
			r.wantMember(member)
		})
	}
}
