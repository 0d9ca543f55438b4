package watch

import (
	"slices"
	"testing"
	"time"
)

func TestACrowdGetsAsFewSendersAsKeepItOnTime(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		spread, waited, left time.Duration
		rests, hires         bool
	}{
		"early, with little to do":  {crowdSpread, 100 * ms, 300 * ms, true, false},
		"early, with much to do":    {crowdSpread, 100 * ms, 700 * ms, false, false},
		"late, and nearly through":  {crowdSpread, 550 * ms, 100 * ms, false, false},
		"late, with much to do":     {crowdSpread, 550 * ms, 200 * ms, false, true},
		"on a replica that is idle": {0, 150 * ms, 10 * ms, false, true},
	} {
		const outboxes = 100
		now := time.Now()
		l := lane{
			patience: crowdPatience, spread: func() time.Duration { return c.spread }, senders: 1, cost: c.left / outboxes,
			waiting: slices.Repeat([]waitingOutbox{{since: now.Add(-c.waited)}}, outboxes),
		}
		if rests, hires := l.mayRest(now), l.needsHelp(now); rests != c.rests || hires != c.hires {
			t.Errorf("%s: its sender rests: %t; it gets another: %t", name, rests, hires)
		}
	}
}
