package watch

import (
	"errors"
	"testing"
	"time"
)

// Promises: watch-14.
func TestACutOffReplicaEndsEveryClientsStream(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connectWithWindow(caller{simple: true}, 4)
		c.watch(key("a"))
		w.Do(put("other", "1"))
		w.level(w.local)
		w.cutOff(true)
		time.Sleep(firstMove + 2*lagCheckInterval)
		if !c.hasEnded() || !errors.Is(c.reason, ErrResume) {
			w.t.Fatalf("the stream is open, or ended with %v", c.reason)
		}
		if len(c.responses) != 0 {
			w.t.Errorf("a client that asked for no progress got %v", <-c.responses)
		}
	})
}

// Promises: watch-2.
func TestACutOffReplicaTellsAClientThatResumesWhere(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connectWithWindow(caller{}, 4)
		c.watch(key("a"))
		w.Do(put("other", "1"))
		w.level(w.local)
		w.cutOff(true)
		time.Sleep(firstMove + 2*lagCheckInterval)
		if !c.hasEnded() || len(c.responses) != 1 || (<-c.responses).Header.Revision != 2 {
			w.t.Error("the watcher was not told where to resume")
		}
	})
}

// Promises: watch-14.
func TestAClientThatWouldMissTheEndKeepsItsStreamThroughAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connectAs(caller{simple: true, deaf: true})
		c.watch(key("a"))
		w.cutOff(true)
		time.Sleep(2 * lastMove)
		w.cutOff(false)
		w.Do(put("a", "1"))
		w.level(w.local)
		c.expect("2 PUT a=1")
	})
}

// Promises: watch-4.
func TestAClientThatMayNotResumeWaitsForTheLogWhileTheLeaderAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		simple := w.connectAs(caller{simple: true})
		simple.watch(key("a"))
		w.Do(put("a", "1"))
		w.noLoans.Store(true)
		time.Sleep(2 * lastMove)
		if !c.hasEnded() {
			w.t.Error("a client that resumes was kept")
		}
		w.level(w.local)
		simple.expect("2 PUT a=1")
	})
}
