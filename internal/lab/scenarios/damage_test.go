package scenarios

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/datadir"
)

func liveDisk(n *node) datadir.Disk { return datadir.Disk(filepath.Join(n.DataDir, "replica")) }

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

// lostWrite is a page of a storage file, and the contents that it has if the last write to it is lost.
type lostWrite struct {
	path   string
	offset int64
	older  []byte
}

func (w lostWrite) happen() error {
	file, err := os.OpenFile(w.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(w.older, w.offset)
	return errors.Join(err, file.Close())
}

// prepareLostWrite sets the key "saved" to "old value" and then to "new value". It returns the
// loss of the write to n's index, after which every page is intact and says "old value".
func (s *stage) prepareLostWrite(n *node) lostWrite {
	s.t.Helper()
	const pageSize = 16 << 10
	s.fill(n, "key/", 300, 10) // so that the index has pages of its own
	path, err := backend.NewestFile(liveDisk(n).State())
	s.must(err)
	// leafAfter puts a value, and returns the index's leaf that then holds the key.
	leafAfter := func(value string, earlier []byte) (leaf, file []byte) {
		s.put(n, "saved", value)
		s.must(n.Terminate(s.within(patience))) // which flushes
		file, err := os.ReadFile(path)
		s.must(err)
		s.run(n)
		s.whole(n)
		for at := 0; at+pageSize <= len(file); at += pageSize {
			page := file[at:][:pageSize]
			unchanged := at < len(earlier) && bytes.Equal(page, earlier[at:][:pageSize])
			if !unchanged && bytes.Contains(page, []byte("saved")) && bytes.Contains(page, []byte("key/000299")) && !bytes.Contains(page, []byte(value)) {
				return page, file
			}
		}
		s.t.Fatal("found no leaf of the index")
		return nil, nil
	}
	older, file := leafAfter("old value", nil)
	newer, _ := leafAfter("new value", file)
	copy(older, newer[:8]) // a page starts with its own number
	return lostWrite{path, int64(binary.LittleEndian.Uint64(newer)) * pageSize, older}
}

func TestScrubFindsALostWriteOnARunningReplica(t *testing.T) {
	s := start(t, 3)
	n := s.Node(0)
	id := s.whole(n)
	s.must(s.prepareLostWrite(n).happen())
	s.awaitLog(n, "do not add up")
	s.eventually("it rejoins", func() error {
		if s.whole(n) == id {
			return errors.New("it has its old ID")
		}
		return nil
	})
	s.expect("saved", "new value", n)
}
