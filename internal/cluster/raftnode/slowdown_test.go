package raftnode

import (
	"math"
	"testing"
	"time"
)

const mb = 1e6

// A race is writers that offer 100 MB a second, and a member that starts 2 GB behind them.
type race struct {
	// speed returns the bytes a second that the member can apply. It is not heard while that is negative.
	speed func(time.Duration) float64
	// relapses puts it 2 GB behind again whenever it is level.
	relapses bool
}

type raceResult struct {
	// level is when the member first was, or zero.
	level, slowed time.Duration
	leastLimit    int64
}

const (
	raceLoad = 100 * mb
	raceGap  = 2000 * mb
)

func (r race) run(length time.Duration) (result raceResult) {
	const tick, entryBytes = 100 * time.Millisecond, 1000
	var (
		s                slowdown
		written, applied float64
		gap              = raceGap
	)
	result.leastLimit = math.MaxInt64
	for now := tick; now <= length; now += tick {
		load := raceLoad
		if s.limit != 0 {
			load = min(load, float64(s.limit))
			result.slowed, result.leastLimit = result.slowed+tick, min(result.leastLimit, s.limit)
		}
		speed := r.speed(now)
		written, gap = written+load*tick.Seconds(), gap+load*tick.Seconds()
		took := min(max(speed, 0)*tick.Seconds(), gap)
		applied, gap = applied+took, gap-took

		last := uint64((2*raceGap + written) / entryBytes)
		behind := map[uint64]appliedTotal{}
		switch {
		case gap > 0 && speed >= 0:
			behind[2] = appliedTotal{last - uint64(gap/entryBytes), int64(applied)}
		case gap == 0 && result.level == 0:
			result.level = now
		}
		s.review(time.Unix(0, 0).Add(now), appliedTotal{last, int64(written)}, behind)
		if gap == 0 && r.relapses {
			gap = raceGap
		}
	}
	return result
}

func steadily(speed float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return speed }
}

func TestWritersAreSlowedUntilAMemberThatCannotGainIsLevel(t *testing.T) {
	for _, speed := range []float64{60 * mb, raceLoad, 125 * mb} {
		got := race{speed: steadily(speed)}.run(5 * time.Minute)
		want := reviewTime + time.Duration(2*(raceGap+reviewBytes)/speed)*time.Second
		if got.level == 0 || got.level > want {
			t.Errorf("at %.0f MB/s it is level after %v, want at most %v", speed/mb, got.level, want)
		}
		if got.leastLimit < raceLoad/4 {
			t.Errorf("at %.0f MB/s the writers get only %d B/s", speed/mb, got.leastLimit)
		}
	}
}

func TestWritersAreNotSlowedInVain(t *testing.T) {
	for name, speed := range map[string]float64{
		"gains": 135 * mb, "is dead": -1, "hangs": 0, "has a very slow disk or link": 45 * mb,
	} {
		if got := (race{speed: steadily(speed)}).run(time.Hour); got.slowed != 0 {
			t.Errorf("writers were slowed for %v for a member that %s", got.slowed, name)
		}
	}
}

func TestWritersAreReleasedWhenTheMemberFails(t *testing.T) {
	const failure = 15 * time.Second
	for name, after := range map[string]float64{"dies": -1, "hangs": 0, "slows to a crawl": 10 * mb} {
		got := race{speed: func(now time.Duration) float64 {
			if now < failure {
				return raceLoad
			}
			return after
		}}.run(time.Hour)
		if got.slowed == 0 || got.slowed > failure+reviewTime {
			t.Errorf("writers were slowed for %v for a member that %s after %v", got.slowed, name, failure)
		}
	}
}

func TestAMemberThatKeepsFallingBehindSlowsWritersForATenthOfTheTime(t *testing.T) {
	const length = 3 * time.Hour
	for _, speed := range []float64{55 * mb, raceLoad} {
		got := race{speed: steadily(speed), relapses: true}.run(length)
		if got.slowed == 0 || got.slowed > slowdownAllowance+length/slowdownShare {
			t.Errorf("at %.0f MB/s writers were slowed for %v of %v", speed/mb, got.slowed, length)
		}
	}
}
