package read

import (
	"testing"
	"time"
)

func TestThePartsOfAReadFitItsLimit(t *testing.T) {
	const promise = 500 * time.Millisecond
	near := limitsAt(0)
	for what, fits := range map[string]bool{
		"a read that is made linearizable and then refused leaves the slack": localLimit+near.answer+slack <= promise,
		"the slowest round leaves time for a helper that has to wait":        near.index+applyLimit+helperLimit <= near.answer,
		"a quick round leaves time to try a helper after a silent one":       roundSpacing+applyLimit+2*near.hop <= near.answer,
	} {
		if !fits {
			t.Errorf("it is not true that %s", what)
		}
	}
	for distance := time.Duration(0); distance <= time.Second; distance += 10 * time.Millisecond {
		l := limitsAt(distance)
		if l.index <= distance+roundSpacing || l.hop <= distance+helperLimit {
			t.Errorf("%+v leave no time for a round or a helper that is %v away", l, distance)
		}
		if longest := localLimit + max(l.index+applyLimit, l.answer); longest > promise && distance <= ceilingRoom {
			t.Errorf("a read can take %v, though a round trip of %v leaves room", longest, distance)
		}
		if distance > ceilingRoom && l.index < distance+near.index {
			t.Errorf("%+v give a round that is %v away less slack than a near one", l, distance)
		}
		if forwarded := 2*distance + applyLimit; l.answer <= forwarded && (forwarded < ceiling || distance > ceilingRoom) {
			t.Errorf("%+v refuse a read that a helper %v away could answer", l, distance)
		}
	}
}

func TestOnlyALastingOrExpectedDistanceTakesReadsPastTheirLimit(t *testing.T) {
	const far, near = 500 * time.Millisecond, time.Millisecond
	began := time.Now()
	var r remoteness
	for _, step := range []struct{ at, distance, want time.Duration }{
		{0, far, ceilingRoom},
		{queueMemory - time.Second, far, ceilingRoom},
		{queueMemory, far, far},
		{queueMemory + time.Second, 0, 0}, // no leader for a moment
		{queueMemory + 2*time.Second, far, far},
		{queueMemory + 3*time.Second, near, near},
		{queueMemory + 4*time.Second, far, ceilingRoom},
	} {
		if got := r.credit(step.distance, began.Add(step.at)); got != step.want {
			t.Errorf("at %v, a distance of %v counts as %v, want %v", step.at, step.distance, got, step.want)
		}
	}
	if got := (&remoteness{expected: true}).credit(far, began); got != far {
		t.Errorf("an expected distance counts as %v", got)
	}
}
