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

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
	s := start(t, 1)
	voter, reader := s.Node(0), s.startReader()
	s.fillCrowd(voter, 50_000, 0)
	lost := s.longWrite(voter, time.Second)
	lost.Success = append(lost.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("lost"), Value: []byte("yes")}}})
	s.awaitMetric(reader, currentRevision, float64(s.put(voter, "before", "")))
	disk := s.pictureWithinATerm(voter)

	_, err := pb.NewKVClient(voter.Conn()).Txn(s.within(patience), lost)
	s.must(err)
	time.Sleep(100 * time.Millisecond) // if the reader has not begun by then, or has ended, the test only shows less
	reader.Pause()
	voter.Kill()
	s.must(disk.RollBack())
	s.run(voter)
	s.fill(voter, "new/", 10, 1)
	last := s.put(voter, "after", "")
	reader.Resume()

	s.awaitMetric(reader, currentRevision, float64(last))
	s.expect("lost", "", reader)
}
