//go:build faults || external

package scenarios

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// cloneDisk copies a running node's disk as a machine image would, so that its log passes for the original.
func (s *stage) cloneDisk(from, to *node) {
	s.t.Helper()
	from.Pause()
	defer from.Resume()
	s.cloneImage(from.DataDir, to)
}

func (s *stage) cloneImage(image string, to *node) {
	s.t.Helper()
	const inodeAt, birthAt, checksumAt = 24, 32, 508
	s.must(os.CopyFS(to.DataDir, os.DirFS(image)))
	for _, path := range s.segments(to) {
		file, err := vfs.Open(path)
		s.must(err)
		id, err := file.Identity()
		s.must(errors.Join(err, file.Close()))
		s.editInPlace(path, func(header []byte) {
			binary.LittleEndian.PutUint64(header[inodeAt:], id.Inode)
			binary.LittleEndian.PutUint64(header[birthAt:], uint64(id.Birth))
			binary.LittleEndian.PutUint32(header[checksumAt:], crc32.Checksum(header[:checksumAt], crc32.MakeTable(crc32.Castagnoli)))
		})
	}
}

// Promises: member-6.
func TestCloneOfARunningVoterIsTurnedAway(t *testing.T) { start(t, 3).turnAwayAClone() }

// The cluster is idle, so no peer has seen a later state of the disk than the clone has.
func (s *stage) turnAwayAClone() {
	original, members := s.Node(0), s.Nodes()
	id := s.whole(original)
	s.put(original, "saved", "yes")
	clone, err := s.AddMember()
	s.must(err)
	s.throughout(longEnough, original.Crashed)
	s.cloneDisk(original, clone)
	s.run(clone)
	s.awaitLog(clone, "another process with this member's ID")
	s.awaitLog(clone, "no member has this replica's peer URL")
	if now := s.whole(original); now != id {
		s.t.Errorf("the original was %x and is %x", id, now)
	}
	s.allServe(members...)
}

// To the third voter, the copy is the original's volume on another machine.
func TestClusterOutlastsACopyThatStartsWhileItsOriginalIsCutOff(t *testing.T) {
	s := start(t, 3)
	original, others := s.roles()
	mistaken, third := others[0], others[1]
	s.put(original, "saved", "yes")
	s.converged(s.Nodes()...)
	s.wipe(mistaken)
	s.Partition(cluster.Reset, original)
	s.cloneDisk(original, mistaken)
	s.run(mistaken)
	s.awaitLog(third, "swapline resume --data-dir")
	s.Heal()
	var fault error
	s.eventually("one of the two gives way", func() error {
		if log := original.Log(); strings.Contains(log, "rolled back") || strings.Contains(log, "another process with this member's ID") {
			fault = errors.New("the original has given way, so the cluster waits for an operator")
			return nil
		}
		_, err := s.tryPut(third, &pb.PutRequest{Key: []byte("later")})
		return err
	})
	knownbug.Fails(t, fault)

	s.resume(third)
	s.expect("saved", "yes", mistaken, third)
	s.rotateVolumes(original, mistaken)
	s.resumeIfAsked(third) // each volume has left its counter behind, and one holds no member
	s.whole(s.Nodes()...)
	s.expect("saved", "yes", s.Nodes()...)
}
