package scenarios

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
)

// A start does not read old segments, so whoever does read one must report its damage.
func TestLogDamageThatOnlyAFeedMeetsIsReported(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(voter, "saved", "before")
	s.expect("saved", "before", reader)
	s.must(reader.Terminate(s.within(patience)))

	const value = "missed"
	s.put(voter, "saved", value+" "+value) // a stamp can split only one of them
	// These take that entry out of memory. An entry takes room there only once it is committed.
	for range 24 {
		s.put(voter, "filler", strings.Repeat("x", 256<<10))
	}
	path := s.segments(voter)[0]
	content, err := os.ReadFile(path)
	s.must(err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	s.must(err)
	_, err = file.WriteAt([]byte("?"), int64(bytes.Index(content, []byte(value))))
	s.must(errors.Join(err, file.Close()))

	s.run(reader)
	s.awaitLog(voter, "this disk cannot be trusted")
}
