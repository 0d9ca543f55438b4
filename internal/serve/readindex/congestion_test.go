package readindex

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/serve/admit"
)

func TestLateRoundsThrottleWritesOnlyIfStarvationDoesNotExplainThem(t *testing.T) {
	const late, writes = 400 * time.Millisecond, 100
	for starvation, throttles := range map[time.Duration]bool{0: true, late / 20: true, late / 4: false} {
		l := Load{Throttle: new(admit.Throttle), Starvation: func() time.Duration { return starvation }}
		now := time.Now()
		for range 5 {
			now = now.Add(late)
			l.noteLinks(late, now)
		}
		begun := 0
		for begun < writes && l.Throttle.BeginWrite(now) {
			begun++
		}
		if throttles != (begun < writes) {
			t.Errorf("with wake-ups that take %v, %d of %d writes began", starvation, begun, writes)
		}
	}
}
