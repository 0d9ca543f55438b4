//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// pictureWithinATerm takes a picture of a running node's disk, once all its threads stand still.
func (s *stage) pictureWithinATerm(n *node) *torture.Disk {
	s.t.Helper()
	n.Pause()
	defer n.Resume()
	s.eventually(n.Name+" stands still", func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID()))
		for _, path := range threads {
			if status, err := os.ReadFile(path); err != nil || !strings.Contains(string(status), "State:\tT") {
				return errors.New("a thread runs")
			}
		}
		return err
	})
	disk, err := torture.SaveDisk(n.DataDir)
	s.must(err)
	return disk
}

// The reader's file is still of the voter's history when it asks for a feed. What it has yet to apply is not.
func TestReadReplicaThatIsStillApplyingALostWriteDoesNotAnswerFromIt(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 1})
	voter, reader := s.Node(0), s.startReader()
	s.put(voter, "before", "")
	release := s.holdRevision(reader)
	disk := s.pictureWithinATerm(voter)

	s.put(voter, "lost", "yes")
	s.awaitMetric(reader, "swapline_stalled", 1) // so it has begun to apply that
	reader.Pause()
	voter.Kill()
	s.must(disk.RollBack())
	s.run(voter)
	s.fill(voter, "new/", 10, 1)
	last := s.put(voter, "after", "")
	reader.Resume()
	time.Sleep(longEnough) // if it has not met the voter again by then, the test only shows less
	release()
	s.acceptLoss(voter)

	s.awaitMetric(reader, currentRevision, float64(last))
	s.expect("lost", "", reader)
}
