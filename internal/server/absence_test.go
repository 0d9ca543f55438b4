package server

import (
	"context"
	"runtime/debug"
	"testing"
	"time"
)

func TestAVoterIsAwayOnlyOnceThatHasLastedWhileThisProcessRan(t *testing.T) {
	const half = noticedAbsence / 2
	var a absence
	now := time.Now()
	for i, step := range []struct {
		after       time.Duration
		away, lasts bool
	}{
		{half, false, false}, {half, true, false}, {half, true, true}, {half, true, true}, {half, false, false},
		{time.Minute, true, false}, {half, true, false}, {half, true, true}, // after a pause of this process
	} {
		now = now.Add(step.after)
		if got := a.lasts(step.away, now); got != step.lasts {
			t.Errorf("step %d: lasts is %t", i, got)
		}
	}
}

func TestTheConnectionsRoomIsFreedOnlyWhileAVoterIsAway(t *testing.T) {
	const forConnections, never = 2 * smallHeap, 1 << 50
	now := time.Now()
	for _, c := range []struct {
		away      bool
		usualRoom float64
		freed     bool
	}{{false, 0, false}, {true, never, false}, {true, 0, true}} {
		p := pacer{
			plan:      heapPlan{room: c.usualRoom + forConnections, forConnections: forConnections},
			voterAway: func() bool { return c.away }, absence: absence{began: now.Add(-time.Minute), looked: now},
		}
		if got := p.needsRoomFreed(now); got != c.freed {
			t.Errorf("%+v: the answer is %t", c, got)
		}
	}
}

func TestThePacerCollectsAFleetsHeapWhileAVoterIsAway(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	p := pacer{plan: heapPlan{room: 2 * smallHeap, forConnections: 2 * smallHeap}}
	p.voterAway = func() bool {
		p.absence = absence{looked: time.Now()} // so that no delay of this goroutine passes for a pause
		return true
	}
	if !p.awaitCollection(ctx) {
		t.Error("the pacer started no collection")
	}
}
