//go:build faults || external

package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/backend"
)

func liveDisk(n *node) datadir.Disk { return datadir.Disk(filepath.Join(n.DataDir, "replica")) }

// Promises: disk-12.
func TestStartDeletesNoFileThatItDidNotMake(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	id := s.whole(n)
	n.Kill()
	var paths []string
	for _, name := range []string{"state/safety.db", "state/state-1.db", "state/copy.tmp", "log/0.log", "log/notes.log"} {
		paths = append(paths, filepath.Join(string(liveDisk(n)), name))
		s.must(os.WriteFile(paths[len(paths)-1], []byte("an operator's"), 0o600))
	}
	s.run(n)
	if now := s.whole(n); now != id {
		t.Errorf("member %x became %x", id, now)
	}
	for _, path := range paths {
		_, err := os.Stat(path)
		s.must(err)
	}
	s.awaitLog(n, "safety.db")
}

// loseWrite puts the key "saved" twice, and then undoes on n's disk the write that stored the
// second value. The first is left in its place, intact, as an older version of a block would be.
func (s *stage) loseWrite(n *node) {
	s.t.Helper()
	path, err := backend.NewestFile(liveDisk(n).State())
	s.must(err)
	blockWith := func(value string) (block []byte, offset int) {
		s.put(n, "saved", value)
		s.awaitApplied(n) // a follower's reply can pass its applier
		// This flushes, and leaves one copy.
		_, err := pb.NewMaintenanceClient(n.Conn()).Defragment(s.within(patience), &pb.DefragmentRequest{})
		file, readErr := os.ReadFile(path)
		s.must(errors.Join(err, readErr))
		offset = bytes.Index(file, []byte(value)) &^ 4095
		return file[offset:][:4096], offset
	}
	older, _ := blockWith("old value")
	_, offset := blockWith("new value")
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	s.must(err)
	_, err = file.WriteAt(older, int64(offset))
	s.must(errors.Join(err, file.Close()))
}

func (s *stage) awaitNewID(n *node, old uint64) {
	s.t.Helper()
	s.eventually(n.Name+" rejoins", func() error {
		if s.whole(n) == old {
			return errors.New("it has its old ID")
		}
		return nil
	})
}

// Promises: disk-9.
func TestScrubFindsALostWriteOnARunningReplica(t *testing.T) {
	s := start(t, 3)
	n := s.Node(0)
	id := s.whole(n)
	s.loseWrite(n)
	s.awaitNewID(n, id)
	s.expect("saved", "new value", n)
}

// The leader is read from the moment that its disk has lost the write, with and without a restart.
//
// Promises: disk-4.
func TestLostWriteIsNeverBelieved(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			s := start(t, 3)
			n, _ := s.roles()
			id := s.whole(n)
			if s.loseWrite(n); restart {
				n.Kill()
				s.run(n)
			}
			kv := pb.NewKVClient(n.Conn())
			s.throughout(time.Second, func() error {
				for _, serializable := range []bool{false, true} {
					reply, err := kv.Range(s.within(requestTimeout), &pb.RangeRequest{Key: []byte("saved"), Serializable: serializable})
					if err == nil && (len(reply.Kvs) != 1 || string(reply.Kvs[0].Value) != "new value") {
						return fmt.Errorf("it answered %v", reply)
					}
				}
				return nil
			})
			s.awaitNewID(n, id)
			s.expect("saved", "new value", s.Nodes()...)
		})
	}
}
