package health

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASyncIsTimedExactlyUnlessItIsQuickOrTheProcessWasPaused(t *testing.T) {
	for _, c := range []struct {
		took  time.Duration
		looks int
		want  time.Duration
	}{
		{tick - 1, 1, 0},
		{180 * time.Millisecond, 1, 180 * time.Millisecond},
		{260 * time.Millisecond, 2, 260 * time.Millisecond},
		{time.Minute, 1, 2 * tick},
	} {
		synctest.Test(t, func(t *testing.T) {
			var (
				syncs stopwatch
				m     meter
			)
			done := syncs.start()
			for range c.looks {
				m.read(&syncs, tick, tick)
			}
			time.Sleep(c.took)
			done()
			m.read(&syncs, tick, tick)
			if m.latest != c.want {
				t.Errorf("a sync of %v reads as %v, want %v", c.took, m.latest, c.want)
			}
		})
	}
}
