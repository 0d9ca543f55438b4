//go:build faults || external

package scenarios

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Raft has no more use for the entry, so nothing but the feed reads it before the next start.
func TestLogDamageThatOnlyAFeedMeetsIsReported(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader := s.addOutpost() // with a file of its own, or it would return for one and read no entry
	s.must(reader.Terminate(s.within(patience)))
	s.damageOldEntry(voter)
	s.run(reader)
	s.awaitLog(voter, "this disk cannot be trusted")
}

// Promises: disk-9.
func TestScrubFindsDamageInTheLog(t *testing.T) {
	t.Parallel()
	t.Run("of one voter of three", func(t *testing.T) {
		s := start(t, 3)
		voter := s.Node(0)
		old := s.whole(voter)
		s.damageOldEntry(voter)
		s.awaitLog(voter, "scrub the log")
		s.awaitNewID(voter, old)
	})
	t.Run("of a voter that a majority needs", func(t *testing.T) {
		s := start(t, 3)
		voter, absent := s.Node(0), s.Node(1)
		old := s.whole(voter)
		s.fillLogPastAnEntry(voter)
		s.expectApplied("saved", damagedValue, absent)
		absent.Kill()
		time.Sleep(settling)
		s.damageThatEntry(voter)
		s.awaitLog(voter, "the log is damaged")
		s.allServe(voter)
		s.run(absent)
		s.awaitNewID(voter, old)
	})
	t.Run("of a sole voter", func(t *testing.T) {
		s := start(t, 1)
		s.damageOldEntry(s.Node(0))
		s.awaitLog(s.Node(0), "the log is damaged")
		s.allServe(s.Node(0))
	})
}

// damageOldEntry changes a byte in an entry that the voter has applied, and no longer has in memory.
func (s *stage) damageOldEntry(voter *node) {
	s.t.Helper()
	s.fillLogPastAnEntry(voter)
	s.damageThatEntry(voter)
}

const damagedValue = "missed by the reader"

func (s *stage) fillLogPastAnEntry(voter *node) {
	s.t.Helper()
	s.put(voter, "saved", damagedValue)
	for range 24 { // these take that entry out of memory
		s.put(voter, "filler", strings.Repeat("x", 256<<10))
	}
}

func (s *stage) damageThatEntry(voter *node) {
	s.t.Helper()
	path := filepath.Join(liveDisk(voter).Log(), "000000000001.log")
	content, err := os.ReadFile(path)
	s.must(err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	s.must(err)
	_, err = file.WriteAt([]byte("?"), int64(bytes.Index(content, []byte(damagedValue))))
	s.must(errors.Join(err, file.Close()))
}
