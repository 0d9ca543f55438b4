//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The two survivors can commit nothing until one has the other's file. The leader
// dies at each stage of the way there: before its offer, and before or after the choice of a donor.
func TestWritesReturnInASecondThoughTheLeaderDiesAsAVoterNeedsAFile(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.installWithShortLogs()
		for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 40 * time.Millisecond {
			o.requireAllServe()
			o.awaitProven(o.machines...)
			leader := o.leaderAmong(o.machines)
			followers := except(o.machines, leader)
			behind, current := followers[0], followers[1]
			time.Sleep(10 * time.Second) // until no peer holds its log for an earlier swap
			o.connect([]*machine{behind}, except(o.machines, behind), cluster.Link{Cut: cluster.Reset})
			for range 30 {
				o.write(leader)
			}
			time.Sleep(10 * time.Second) // until the files are flushed, and the logs trimmed

			// The leader is the only donor in reach, until it dies.
			o.connect([]*machine{behind}, []*machine{leader}, cluster.Link{})
			time.Sleep(delay)
			o.cutPower(leader)
			o.connect([]*machine{behind}, []*machine{current}, cluster.Link{})
			err := o.lateWrite(current)
			if err != nil {
				o.must(fmt.Errorf("the leader died %v after the voter's return: %w", delay, err))
			}
			o.start(leader)
		}
	})
}
