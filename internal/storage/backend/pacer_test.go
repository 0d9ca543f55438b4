package backend

import (
	"testing"
	"time"
)

// simulate stages 1,000 steps on a disk whose finish says when a step begun at
// some time is over. It returns the time taken, and how many steps stalled long.
func simulate(finish func(began time.Duration) time.Duration) (now time.Duration, longStalls int) {
	var p pacer
	for range 1000 {
		began := now + time.Millisecond // to receive the step
		if now = finish(began); now-began > 2*stallAfter {
			longStalls++
		}
		now += p.pause(began, now)
	}
	return now, longStalls
}

func TestPacerStaysJustUnderAVolumesRateLimit(t *testing.T) {
	const period, allowance = 100 * time.Millisecond, 10
	used := map[time.Duration]int{}
	took, longStalls := simulate(func(began time.Duration) time.Duration {
		if used[began/period] == allowance {
			began = (began/period + 1) * period
		}
		used[began/period]++
		return began
	})
	// Unpaced, it takes 10 s and stalls 100 times.
	if took > 12*time.Second || longStalls > 5 {
		t.Fatalf("took %v, with %d long stalls", took, longStalls)
	}
}

func TestPacerHardlySlowsAFastDiskWithAHiccup(t *testing.T) {
	steps := 0
	took, _ := simulate(func(began time.Duration) time.Duration {
		if steps++; steps == 300 {
			return began + 50*time.Millisecond
		}
		return began
	})
	if took > 1250*time.Millisecond {
		t.Fatalf("took %v, against 1.05 s unpaced", took)
	}
}

func TestPacerAddsNothingToWaitsThatItCannotCure(t *testing.T) {
	took, _ := simulate(func(began time.Duration) time.Duration { return began + 30*time.Millisecond })
	if took > 31*time.Second {
		t.Fatalf("took %v, against 31 s unpaced", took)
	}
}

func TestPacerDoesNotDrawOutALargeFile(t *testing.T) {
	const size = 8 << 30
	p, now := pacer{size: size}, time.Duration(0)
	for step := range size / writeBackStep {
		began := now
		if step%50 == 0 { // a busy disk, on which every stall would slow it further
			now += 2 * stallAfter
		}
		now += p.pause(began, now)
	}
	if now > maxPacedTime*5/4 {
		t.Fatalf("took %v", now)
	}
}

func TestPacerIgnoresScatteredStalls(t *testing.T) {
	steps := 0
	took, _ := simulate(func(began time.Duration) time.Duration {
		if steps++; steps%200 < 2 { // two in a row
			return began + 15*time.Millisecond
		}
		return began
	})
	if took > 1200*time.Millisecond {
		t.Fatalf("took %v, against 1.15 s unpaced", took)
	}
}

func TestPacerLetsGoOnceALimitIsLifted(t *testing.T) {
	const period, allowance = 100 * time.Millisecond, 10
	used := map[time.Duration]int{}
	took, _ := simulate(func(began time.Duration) time.Duration {
		if used[began/period]++; began < time.Second && used[began/period] > allowance {
			return (began/period + 1) * period
		}
		return began
	})
	if took > 5*time.Second {
		t.Fatalf("took %v, against 1.9 s unpaced and 10 s at the limit", took)
	}
}

// The disk is full of others' writes, so it stalls as often at any pace.
func TestPacerGivesUpOnStallsThatComeAtAnyPace(t *testing.T) {
	for name, c := range map[string]struct {
		stalls  func(step int) bool
		unpaced time.Duration
	}{
		"all along":              {func(step int) bool { return step%3 == 0 }, 6 * time.Second},
		"often, and then rarely": {func(step int) bool { return step < 40 || step%40 == 0 }, 1960 * time.Millisecond},
	} {
		step := 0
		took, _ := simulate(func(began time.Duration) time.Duration {
			if step++; c.stalls(step) {
				return began + 15*time.Millisecond
			}
			return began
		})
		if took > c.unpaced*5/4 {
			t.Errorf("stalls %s: took %v, against %v unpaced", name, took, c.unpaced)
		}
	}
}
