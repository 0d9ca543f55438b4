package admit

import (
	"testing"
	"time"
)

func TestOnlyLastingOverloadIsRefusedInTheSockets(t *testing.T) {
	l := Laps{Throttle: new(Throttle)}
	defer l.Idle()
	now := time.Now()
	// lap makes ten passes, and counts those that refuse each class.
	lap := func(length time.Duration) (refusing [len(rules)]int) {
		for range 10 {
			wait := l.BeginPass(now)
			for class := range Class(len(rules)) {
				if class.Refuses(wait) {
					refusing[class]++
				}
			}
			now = now.Add(length / 10)
			l.EndPass(now, 100, 1000, true)
		}
		return refusing
	}
	const ms = time.Millisecond
	for i, step := range []struct {
		length             time.Duration
		laps, calls, reads int // the last lap's passes that refuse them
	}{
		{time.Minute, 1, 0, 0}, {900 * ms, 1, 0, 0}, {10 * ms, 1, 0, 0}, // a pause, and its backlog
		{200 * ms, 10, 0, 0},                     // busy
		{300 * ms, 2, 0, 0}, {300 * ms, 1, 3, 0}, // overloaded
		{500 * ms, 1, 6, 4},                      // even for reads
		{120 * ms, 1, 0, 0}, {500 * ms, 1, 0, 0}, // over
	} {
		var got [len(rules)]int
		for range step.laps {
			got = lap(step.length)
		}
		if want := [len(rules)]int{Call: step.calls, KeyRead: step.reads}; got != want {
			t.Errorf("step %d, laps of %v: passes that refuse each class: %v, want %v", i, step.length, got, want)
		}
	}
}

func TestABurstIsOneQueueAndLastingOverloadIsMany(t *testing.T) {
	l := Laps{Throttle: new(Throttle)}
	began := time.Now()
	now := began
	lap := func(length time.Duration) {
		l.BeginPass(now)
		now = now.Add(length)
		l.EndPass(now, 1, 1, false)
	}
	expect := func(when string, want time.Time) {
		t.Helper()
		if got := l.queueingSince(now); !got.Equal(want) {
			t.Errorf("%s: queueing since %v, want %v", when, got, want)
		}
	}
	lap(2 * briskLap)
	lap(2 * briskLap)
	expect("in a burst", began)
	lap(burstTime)
	expect("between the laps of lasting overload", time.Time{})
	l.BeginPass(now)
	expect("in one of them", now)
	lap(briskLap)
	began = now
	lap(2 * briskLap)
	expect("in the next burst", began)
	l.BeginPass(now)
	l.EndPass(now, 1, 2, true)
	l.Idle()
	expect("when a full pass has left nothing", time.Time{})
}

func TestASuddenFloodIsRefusedWithinItsSecondLap(t *testing.T) {
	const pass = 100 * time.Millisecond
	for stop, want := range map[time.Duration]bool{0: true, time.Second: false} {
		l := Laps{Throttle: new(Throttle)}
		now := time.Now()
		refuses := func(passes int) (refused bool) {
			for range passes {
				refused = KeyRead.Refuses(l.BeginPass(now))
				now = now.Add(pass)
				l.EndPass(now, 1, passes, true)
			}
			return refused
		}
		for range 3 {
			refuses(1)
		}
		now = now.Add(stop)
		if first, second := refuses(10), refuses(10); first || second != want {
			t.Errorf("after a stop of %v, the first long lap refuses reads: %t, and the second: %t", stop, first, second)
		}
		l.Idle()
	}
}

func TestLapsThatAreLongWithSendingRefuseNoCall(t *testing.T) {
	for requests, want := range map[int]bool{3: false, 5000: true} {
		l, now, refused := Laps{Throttle: new(Throttle)}, time.Now(), false
		for range 100 {
			refused = Call.Refuses(l.BeginPass(now)) || refused
			l.NoteVisits(requests, 97)
			now = now.Add(50 * time.Millisecond)
			l.EndPass(now, 100, 1000, true)
		}
		if l.Idle(); refused != want {
			t.Errorf("with %d requests in 100 visits, a call was refused: %v", requests, refused)
		}
	}
}
