package scenarios

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

func TestIdleFileShrinksAfterAnOverwrite(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	const keys, size = 1000, 100_000
	s.fill(n, "key", keys, size)
	s.fill(n, "key", keys, size)
	_, err := pb.NewKVClient(n.Conn()).Compact(s.within(patience), &pb.CompactionRequest{Revision: s.status(n).Header.Revision, Physical: true})
	s.must(err)
	s.eventually("the file to shrink", func() error {
		if file := s.status(n).DbSize; file > 1.35*keys*size {
			return fmt.Errorf("it has %d bytes, for %d in values", file, keys*size)
		}
		return nil
	})
}

func TestCompactionFreesAValueAndDefragmentationErasesIt(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	const size = 10_000
	secret, maintenance := bytes.Repeat([]byte("a secret;"), size), pb.NewMaintenanceClient(n.Conn())
	inFile := func() bool {
		_, err := maintenance.Defragment(s.within(patience), &pb.DefragmentRequest{})
		s.must(err)
		path, err := backend.NewestFile(filepath.Join(n.DataDir, "replica", "state"))
		s.must(err)
		file, err := os.ReadFile(path)
		s.must(err)
		return bytes.Contains(file, secret[:100])
	}
	s.put(n, "key", string(secret))
	s.fill(n, "others", 20, size)
	revision := s.put(n, "key", "public")
	if !inFile() {
		t.Fatal("the value is not in the file, although it is history")
	}
	before := s.status(n).DbSizeInUse
	_, err := pb.NewKVClient(n.Conn()).Compact(s.within(patience), &pb.CompactionRequest{Revision: revision, Physical: true})
	if s.must(err); s.status(n).DbSizeInUse > before-int64(len(secret))/2 {
		t.Error("a physical compaction returned before the value stopped counting")
	}
	if inFile() {
		t.Error("the value is still in the file")
	}
	s.expect("key", "public", n)
}
