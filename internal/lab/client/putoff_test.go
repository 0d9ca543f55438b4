package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/lab/client"
)

// mostInATurn gives a loop, whose requests are always that late, small pieces of work that have waited
// that long. It returns the most that one turn did. The clock is synctest's, and moves only in those pieces.
func mostInATurn(t *testing.T, late, waited time.Duration, add func(*client.Loop, func())) (most int) {
	synctest.Test(t, func(t *testing.T) {
		loop, err := client.NewLoop()
		if err != nil {
			t.Fatal(err)
		}
		const pieces, turns = 2000, 10
		ran := 0
		for range pieces {
			add(loop, func() {
				ran++
				time.Sleep(20 * time.Microsecond)
			})
		}
		time.Sleep(waited)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		turn, before := 0, 0
		loop.Run(ctx, func(time.Time) time.Duration {
			turn++
			if turn > 1 { // the first does not know yet that requests are late
				most = max(most, ran-before)
			}
			if turn == turns {
				stop()
			}
			before = ran
			return -late
		})
	})
	return most
}

func TestTimersAndDialsGiveWayToLateRequestsOnlyForAWhile(t *testing.T) {
	timer := func(loop *client.Loop, run func()) { loop.After(0, run) }
	dial := (*client.Loop).Defer
	for _, c := range []struct {
		name         string
		add          func(*client.Loop, func())
		late, waited time.Duration
		givesWay     bool
	}{
		{"timers", timer, time.Hour, 200 * time.Millisecond, true},
		{"timers", timer, 10 * time.Millisecond, 200 * time.Millisecond, false},
		{"timers", timer, time.Hour, 300 * time.Millisecond, false},
		{"dials", dial, time.Hour, 200 * time.Millisecond, true},
		{"dials", dial, time.Hour, 300 * time.Millisecond, false},
	} {
		most := mostInATurn(t, c.late, c.waited, c.add)
		if gaveWay := most <= 6; gaveWay != c.givesWay {
			t.Errorf("with requests %v late, a turn ran %d %s that had waited for %v", c.late, most, c.name, c.waited)
		}
	}
}
