package fleet

import (
	"testing"
	"time"
)

func TestWorkersTurnsToCollectAreEvenlyApartWheneverTheyLook(t *testing.T) {
	const workers = 8
	round := time.Unix(1_700_000_000, 0)
	for index := range workers {
		want := collectionRound * time.Duration(index) / workers
		for _, since := range []time.Duration{0, time.Millisecond, want, collectionRound - 1} {
			left := untilTurn(round.Add(since), index, workers)
			if place := (since + left) % collectionRound; left <= 0 || left > collectionRound || place != want {
				t.Errorf("worker %d, %v into a round, waits %v for its turn at %v", index, since, left, want)
			}
		}
	}
}
