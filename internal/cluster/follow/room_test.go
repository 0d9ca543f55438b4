package follow

import (
	"slices"
	"testing"
	"time"
)

func TestACrowdThatKeepsItsAppointmentsAsksAtASteadyRate(t *testing.T) {
	const crowd, span = 500, time.Minute
	var line appointments
	start := time.Now()
	due, asked := slices.Repeat([]time.Time{start}, crowd), 0
	for now := start; now.Sub(start) < span; now = due[0] {
		due = append(due[1:], now.Add(line.next(now)))
		asked++
	}
	if most := crowd + int(span/appointmentGap); asked > most || asked < most-crowd {
		t.Errorf("the crowd asked %d times, want just under %d", asked, most)
	}
	if wait := line.next(start.Add(2 * span)); wait != appointmentGap {
		t.Errorf("after the crowd has gone the wait is %v, want %v", wait, appointmentGap)
	}
}

func TestThoseWhoIgnoreTheirAppointmentsDelayOthersOnlySoLong(t *testing.T) {
	var line appointments
	now := time.Now()
	for range 100_000 {
		line.next(now)
	}
	if wait := line.next(now); wait != lastAppointment {
		t.Errorf("the wait is %v, want %v", wait, lastAppointment)
	}
}

func TestTheFanOutFollowsTheCoresAndSparesLinksAndTheLeader(t *testing.T) {
	for r, want := range map[role]int{
		{cores: 1}:                    3,
		{cores: 2}:                    6,
		{cores: 64, compresses: true}: 8,
		{cores: 1, voter: true, compresses: true}:               4,
		{cores: 4, voter: true, compresses: true}:               8,
		{cores: 64, voter: true, compresses: true}:              16,
		{cores: 64, voter: true}:                                8,
		{cores: 64, voter: true, compresses: true, leads: true}: 4,
	} {
		if got := r.fanOut(); got != want {
			t.Errorf("%+v feeds %d, want %d", r, got, want)
		}
	}
}
