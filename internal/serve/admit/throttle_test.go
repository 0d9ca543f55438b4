package admit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestWritesGiveWayOnlyWhileAQueueStands(t *testing.T) {
	const slow, quick, inProgress = 2 * SlowDelay, SlowDelay / 2, 1000
	var th throttle
	now := time.Now()
	// room counts the writes that could be in progress.
	room := func() int {
		before := th.writes
		defer func() { th.writes = before }()
		th.writes = 0
		for th.writes < 2*mostWrites && th.begin(now) {
			continue
		}
		return th.writes
	}
	delays := func(q stage, each ...time.Duration) {
		for _, delay := range each {
			now = now.Add(standingTime / 2)
			th.note(q, delay, now)
		}
	}
	for range inProgress {
		th.begin(now)
	}
	delays(afterIndex, time.Minute, quick, slow, slow, quick, slow, slow, quick)
	storetest.Equal(t, "room after a pause and some bursts", room(), 2*mostWrites)

	delays(afterIndex, slow, slow)
	th.note(inSockets, quick, now) // says nothing of the other queue
	delays(afterIndex, slow)
	storetest.Equal(t, "room once a queue stands", room(), inProgress/2)
	delays(afterIndex, slow, slow)
	storetest.Equal(t, "room while it still stands", room(), inProgress/4)
	delays(afterIndex, slow, slow, slow, slow, slow, slow, slow, slow)
	storetest.Equal(t, "room if it stands for long", room(), mildWrites/2)
	delays(afterIndex, time.Second, time.Second, time.Second, time.Second)
	storetest.Equal(t, "least room", room(), leastWrites)

	now = now.Add(2 * standingTime)
	storetest.Equal(t, "room just after", room(), leastWrites+leastWrites/4)
	now = now.Add(4 * time.Second)
	storetest.Equal(t, "room in the end", room(), 2*mostWrites)
}

func TestRefusalsAreKeptBackOnlySoonAfterTheSocketsWereSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Control
		expect := func(when string, age, want time.Duration) {
			t.Helper()
			storetest.Equal(t, "the pause for "+when, c.RefusalPause(time.Now().Add(-age)), want)
		}
		c.NotePass(Wait{Age: SlowDelay}, time.Now())
		c.NoteDelay(2 * SlowDelay)
		expect("a read with time to spare", 0, 0)
		c.NotePass(Wait{Age: 2 * SlowDelay}, time.Now())
		expect("a read that has waited in its socket", 0, refusalDelay-2*SlowDelay)
		time.Sleep(passMemory)
		expect("a new read", 0, refusalDelay)
		expect("a read that has waited for its round", 220*time.Millisecond, 0)
		time.Sleep(shortFor)
		expect("a later read", 0, 0)
	})
}
