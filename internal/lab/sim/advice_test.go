//go:build !race

package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/torture"
)

// Promises: reboot-4.
func TestVotersThatWaitForAQuarantinedOneDoNotAdviseStartingIt(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		copied, waiting := o.machines[0], o.machines[1]
		o.awaitProven(o.machines...)
		o.reboot(o.machines...)
		o.must(copied.picture().RestoreCopy())
		o.useUsualSettings()
		o.start(o.machines...)
		o.await(waiting, "say that the absent voter runs", func(context.Context) error {
			if r := waiting.process.Load().replica.Load(); r != nil {
				reason := fmt.Sprint(r.Self().Standstill())
				if strings.Contains(reason, "run, but an empty disk does not count") && !strings.Contains(reason, "Start") {
					return nil
				}
			}
			return fmt.Errorf("%s gives other advice", waiting.name)
		})
	})
}
