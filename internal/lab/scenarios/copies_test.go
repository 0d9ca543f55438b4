//go:build faults || external

package scenarios

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// stopForAnOperator requires the nodes to answer no read and take no write, and to exit with the way back.
// All are asked at once, since a request can wait until its replica exits.
func (s *stage) stopForAnOperator(nodes ...*node) {
	s.t.Helper()
	ctx := s.within(patience)
	var asking sync.WaitGroup
	for _, n := range nodes {
		for what, try := range map[string]func() error{
			"answered a read":      func() error { _, err := s.tryGet(n, "saved", false); return err },
			"acknowledged a write": func() error { _, err := s.tryPut(n, &pb.PutRequest{Key: []byte("unwanted")}); return err },
		} {
			asking.Go(func() {
				_ = cluster.Poll(ctx, func() error { // one that never exits fails below
					refusal := try()
					if refusal == nil {
						s.t.Errorf("%s %s", n.Name, what)
					}
					if n.Running() {
						return refusal
					}
					return nil
				})
			})
		}
	}
	asking.Wait()
	if ctx.Err() != nil {
		s.t.Fatal("the replicas did not exit")
	}
	for _, n := range nodes {
		s.awaitRefusal(n, "swapline accept")
	}
}

// replaceByCopy does what moving a stopped node's directory to another disk does.
func (s *stage) replaceByCopy(n *node) {
	s.t.Helper()
	disk, err := torture.SaveDisk(n.DataDir)
	s.must(errors.Join(err, disk.RestoreCopy()))
}

// Promises: disk-18.
func TestMovedSoleVoterExitsAndNamesTheWayBack(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	revision := s.put(n, "saved", "yes")
	n.Kill()
	s.replaceByCopy(n)
	for range 2 { // as under a supervisor
		s.run(n)
		s.awaitRefusal(n, "--keep-revision only if nothing was written since")
	}
	s.operate(n, "accept", "--keep-revision")
	s.run(n)
	s.expect("saved", "yes", n)
	if next := s.put(n, "saved", "again"); next != revision+1 {
		t.Errorf("revision %d follows %d", next, revision)
	}
}

// Promises: disk-18.
func TestVotersInDoubtExitOnlyOnceAllAreKnownToBe(t *testing.T) {
	s := start(t, 3)
	s.KillAll()
	s.replaceByCopy(s.Node(0))
	s.replaceByCopy(s.Node(1))
	s.run(s.Node(0), s.Node(1))
	s.awaitLatestLog(s.Node(0), "not in a cluster yet")
	s.throughout(longEnough, func() error { return errors.Join(s.Node(0).Crashed(), s.Node(1).Crashed()) })

	s.must(s.Node(2).Wipe())
	s.run(s.Node(2))
	s.stopForAnOperator(s.Nodes()...)
}

func (s *stage) segments(n *node) []string {
	s.t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.DataDir, "replica", "log", "0*.log"))
	s.must(err)
	return paths
}

// editInPlace changes a file without changing its identity.
func (s *stage) editInPlace(path string, change func(content []byte)) {
	s.t.Helper()
	content, err := os.ReadFile(path)
	s.must(err)
	change(content)
	s.must(os.WriteFile(path, content, 0o600))
}

// Each edits what the log's headers say of their files, as if the kernel had given that when they were written.
//
// Promises: disk-16.
func TestRoutineChangesOfFileIdentityCauseNoDoubt(t *testing.T) {
	t.Parallel()
	const inodeAt, birthAt, checksumAt = 24, 32, 508
	for name, change := range map[string]func(header []byte){
		"inodes renumbered by a remount": func(header []byte) { header[inodeAt] ^= 1 },
		"birth times from a new kernel":  func(header []byte) { clear(header[birthAt:][:8]) },
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			n := s.Node(0)
			s.put(n, "saved", "yes")
			n.Kill()
			for _, path := range s.segments(n) {
				file, err := vfs.Open(path)
				s.must(err)
				if id, err := file.Identity(); errors.Join(err, file.Close()) != nil || id.Birth == 0 {
					t.Skip("this file system gives no birth times")
				}
				s.editInPlace(path, func(content []byte) {
					change(content)
					binary.LittleEndian.PutUint32(content[checksumAt:], crc32.Checksum(content[:checksumAt], crc32.MakeTable(crc32.Castagnoli)))
				})
			}
			s.run(n)
			s.whole(n)
			s.expect("saved", "yes", n)
		})
	}
}

// Promises: disk-12.
func TestHealingDeletesNoFileOfAnOperators(t *testing.T) {
	s := start(t, 3)
	n := s.Node(0)
	n.Kill()
	theirs := []string{"replica/notes", "replica/state/before-the-upgrade.db", "replica/log/0.log", "next/plans"}
	for _, name := range theirs {
		path := filepath.Join(n.DataDir, name)
		s.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("mine"), 0o600)))
	}
	s.replaceByCopy(n)
	s.run(n)
	s.whole(n)
	for _, name := range theirs[:3] {
		s.kept(n, strings.Replace(name, "replica", "*", 1))
	}
	if files := s.kept(n, "*/*/*"); len(files) != 2 {
		t.Errorf("kept %q, want only the operator's files", files)
	}
	_, err := os.Stat(filepath.Join(n.DataDir, theirs[3]))
	s.must(err)
	s.awaitLog(n, "until an operator deletes")
}

// Promises: disk-13.
func TestAcceptTakesTheIntactEndOfADamagedLog(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "old", "flushed long ago")
	s.must(n.Terminate(s.within(patience)))
	before := filepath.Join(t.TempDir(), "state")
	state := filepath.Join(n.DataDir, "replica", "state")
	s.must(os.CopyFS(before, os.DirFS(state)))
	s.run(n)
	s.put(n, "saved", "only in the log")
	n.Kill()
	s.must(errors.Join(os.RemoveAll(state), os.CopyFS(state, os.DirFS(before)))) // as if no flush had followed
	s.editInPlace(s.segments(n)[0], func(content []byte) { content[strings.Index(string(content), "flushed long ago")] ^= 1 })

	output := s.operate(n, "accept")
	if path := s.kept(n, "*-log")[0]; !strings.Contains(output, path) {
		t.Errorf("accept printed %q, and not %s", output, path)
	}
	s.run(n)
	s.expect("saved", "only in the log", n)
}

func TestAcceptKeepsTheLogOfADamagedFile(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "the only copy")
	s.must(n.Terminate(s.within(patience)))
	path, err := backend.NewestFile(filepath.Join(n.DataDir, "replica", "state"))
	s.must(err)
	s.editInPlace(path, func(content []byte) { content[strings.Index(string(content), "the only copy")] ^= 1 })
	s.operate(n, "accept")
	log, err := os.ReadFile(filepath.Join(n.DataDir, "doubted", "log", "000000000001.log"))
	if !strings.Contains(string(log), "the only copy") {
		t.Errorf("the write is gone from the log: %v", err)
	}
}
