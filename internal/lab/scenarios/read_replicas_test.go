//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// One of its seeds is a retired address, at which another store now runs.
//
// Promises: member-7.
func TestReadReplicaKeepsToItsClusterWhileTheVotersAreSilent(t *testing.T) {
	for name, wiped := range map[string]bool{"with its file": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			other := &stage{Cluster: clustertest.Start(t, cluster.Options{Size: 1}), t: t}
			other.put(other.Node(0), "saved", "theirs")
			s.put(s.Node(0), "saved", "ours")
			reader, err := s.AddReadReplica(s.Node(0), s.Node(1), other.Node(0))
			s.must(err)
			s.must(reader.WaitHealthy(s.within(patience)))
			s.expect("saved", "ours", reader)

			for _, voter := range s.Voters() {
				voter.Pause()
			}
			if wiped {
				s.must(errors.Join(reader.Wipe(), reader.Start()))
			}
			s.throughout(2*longEnough, func() error {
				if value, err := s.tryGet(reader, "saved", false); err == nil && value != "ours" {
					return fmt.Errorf("the read replica answered %q", value)
				}
				return nil
			})
			s.awaitLog(reader, "correct")
			for _, voter := range s.Voters() {
				voter.Resume()
			}
			s.allServe(reader, s.Node(0))
			other.expect("writer", "", other.Node(0))
		})
	}
}

// The voter has room for four, so the others must follow a copy of themselves.
//
// Promises: member-6.
func TestReadReplicasStartedFromCopiesOfOneDiskAllServe(t *testing.T) {
	s := start(t, 1)
	s.put(s.Node(0), "saved", "yes")
	var readers []*node
	for range 6 {
		reader, err := s.AddReadReplica()
		s.must(err)
		readers = append(readers, reader)
	}
	image := readers[0]
	s.awaitMetric(image, installs, 1)
	s.must(image.Terminate(s.within(patience)))
	for _, reader := range readers[1:] {
		s.must(errors.Join(reader.Wipe(), os.CopyFS(reader.DataDir, os.DirFS(image.DataDir))))
	}
	s.run(readers...)
	s.expect("saved", "yes", readers...)
	ids := map[uint64]bool{}
	for _, reader := range readers {
		ids[s.status(reader).Header.MemberId] = true
	}
	if len(ids) != len(readers) {
		t.Errorf("%d read replicas have %d IDs", len(readers), len(ids))
	}
}

func TestReadReplicaFollowsARestoredCluster(t *testing.T) {
	s := start(t, 3)
	voters := s.Nodes()
	s.put(voters[0], "saved", "in the backup")
	backup := s.saveBackup(voters[0])
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(reader, "saved", "later")
	s.awaitMetric(reader, installs, 1)
	for _, n := range voters {
		s.restore(n, backup, foundersFlag(voters...))
	}
	s.run(voters...)
	s.expect("saved", "in the backup", s.Nodes()...)
}
