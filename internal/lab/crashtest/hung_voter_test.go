//go:build crashpoints

package crashtest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// The victim still sends its reports, but no vote.
//
// Promises: reboot-4.
func TestMajorityThatWaitsForAVoterWhoCannotSyncSaysSoAndResumes(t *testing.T) {
	t.Parallel()
	for name, plan := range map[string]fault.Plan{"hung": hangs["log"], "full": always("log.write", fault.NoSpace)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.serve()
			r.stopLoad()
			leader := r.leader()
			r.victim = r.other(leader)
			sound := r.other(r.victim)
			r.set(plan)
			defer r.setAll(fault.Plan{})
			r.write(leader, 1, valueBytes)
			r.awaitFired(plan.Rules[0].Step)
			leader.LoseCounter()
			r.must(leader.Start())
			r.await("the reason", func(ctx context.Context) error {
				if page, err := sound.Get(ctx, "/readyz"); !strings.Contains(string(page), fmt.Sprintf("[%q] are hung or full", r.victim.Name)) {
					return errors.Join(err, fmt.Errorf("it says %s", page))
				}
				return nil
			})
			r.must(r.command(sound, "resume", fmt.Sprint("--timeout=", patience)))
			r.write(sound, 1, valueBytes)
			r.set(fault.Plan{})
			r.converge()
		})
	}
}
