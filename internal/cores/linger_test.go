package cores

import (
	"testing"
	"time"
)

func idle(time.Time) float64 { return 0 }

func TestLingeringFollowsTheRateOfRequests(t *testing.T) {
	for _, c := range []struct {
		processors, rate int
		want             time.Duration
	}{
		{20, 3000, 0}, {20, 8000, MostLinger / 2}, {20, 14000, MostLinger}, {20, 200000, MostLinger},
		{1, 1000, 0}, {1, 3000, MostLinger},
	} {
		m := rateMeter{busy: idle}
		now := time.Now()
		for range 1000 {
			now = now.Add(time.Millisecond)
			m.note(c.rate/1000, c.rate/1000, now, func() int { return c.processors })
		}
		if got := m.linger(now); (got - c.want).Abs() > time.Microsecond {
			t.Errorf("%+v: lingers for %v", c, got)
		}
		if got := m.linger(now.Add(time.Second)); got != 0 {
			t.Errorf("%+v: lingers for %v once the requests have stopped", c, got)
		}
	}
}
