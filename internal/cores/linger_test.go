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

func TestThePaceIsSlowerOnlyWhileAFleetConnectsToABusyReplica(t *testing.T) {
	m := rateMeter{busy: idle}
	now := time.Now()
	for _, c := range []struct {
		requests, connections int // in a second
		want                  time.Duration
	}{{20000, 100, MostLinger}, {20000, 1000, rushFactor * MostLinger}, {20000, 0, MostLinger}, {1000, 1000, 0}} {
		for range 100 {
			now = now.Add(10 * time.Millisecond)
			m.connections.Add(int64(c.connections / 100))
			m.note(c.requests/100, c.requests/100, now, func() int { return ampleProcessors })
		}
		if got := m.pace(now); got != c.want {
			t.Errorf("%+v: the pace is %v", c, got)
		}
	}
}
