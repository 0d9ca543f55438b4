package readindex

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestRoundsAreLateOnlyBesideTheQuickest(t *testing.T) {
	var times roundTimes
	now, leader := time.Now(), uint64(1)
	// lateFor runs a round every 100 ms for so long.
	lateFor := func(took, span time.Duration, failed bool) (late time.Duration) {
		for end := now.Add(span); !now.After(end); now = now.Add(100 * time.Millisecond) {
			_, late = times.note(leader, took, failed, now)
		}
		return late
	}
	const near, far = time.Millisecond, 160 * time.Millisecond
	storetest.Equal(t, "a distant leader", lateFor(far, time.Minute, false), 0)
	storetest.Equal(t, "rounds that fail", lateFor(220*time.Millisecond, time.Second, true), time.Second)
	storetest.Equal(t, "a near leader", lateFor(near, time.Second, false), 0)
	storetest.Equal(t, "a queue on the way to it", lateFor(far, time.Second, false), time.Second)
	storetest.Equal(t, "a way that has become longer for good", lateFor(far, 2*quickestPeriod+time.Second, false), 0)
	lateFor(near, time.Second, false)
	leader++
	storetest.Equal(t, "a new leader, far away", lateFor(far, time.Second, false), 0)
}
