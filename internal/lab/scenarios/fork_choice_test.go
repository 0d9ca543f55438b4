package scenarios

import (
	"os"
	"testing"

	"github.com/swapline/swapline/internal/lab/torture"
)

// The first voter gets its right volume back while only the members of the false history are in reach.
func TestUndoneRevertStopsOnlyTheFalseHistory(t *testing.T) {
	s, first, early := grownStore(t)
	sound, id := s.Others(first), s.whole(first)
	first.Kill()
	shelve := func(from, to string) { s.must(os.Rename(first.DataDir+from, first.DataDir+to)) } // a directory has one picture at a time
	shelve(".saved", ".early")
	right, err := torture.SaveDisk(first.DataDir)
	s.must(err)
	shelve(".saved", ".right")
	shelve(".early", ".saved")
	added := s.regrow(first, early)
	s.put(sound[0], "later", "yes")

	first.Kill()
	shelve(".right", ".saved")
	s.must(right.RollBack())
	s.startWith(first, joinOnly, s.everyVoter())
	s.awaitLog(first, "keeps to its own")
	s.Heal()
	s.expect("later", "yes", append(sound, first)...)
	for _, n := range added {
		s.awaitLog(n, "setting it aside")
	}
	s.serveNothing(added...)
	if s.whole(first) != id {
		t.Error("the right volume was set aside")
	}
}
