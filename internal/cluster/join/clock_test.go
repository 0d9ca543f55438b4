package join

import (
	"testing"
	"time"
)

func TestClocksThatWereNeverSetOutvoteNoOther(t *testing.T) {
	unset, right, ahead := NodeStatus{Clock: time.Unix(60, 0)}, NodeStatus{Clock: today}, NodeStatus{Clock: today.Add(time.Hour)}
	for _, c := range []struct {
		founders []NodeStatus
		want     NodeStatus
	}{
		{[]NodeStatus{right, unset, unset}, right},
		{[]NodeStatus{ahead, unset, right}, right},
		{[]NodeStatus{ahead, right, unset, unset, unset}, right},
		{[]NodeStatus{unset, unset, unset}, unset},
	} {
		if got := middleClock(c.founders); !got.Equal(c.want.Clock) {
			t.Errorf("%d founders went by %v, and not by %v", len(c.founders), got, c.want.Clock)
		}
	}
}

// Promises: restore-8.
func TestOneWrongClockThatIsLetPassDoesNotSetTheFirstRevision(t *testing.T) {
	at := func(clock time.Time) trait { return both(restored(ours, 9), func(s *situation) { s.now = clock }) }
	for _, wrong := range []time.Time{today.Add(clockTolerance), today.Add(-clockTolerance), time.Unix(60, 0)} {
		for _, founders := range []situation{among(at(wrong), at(today), at(today)), among(at(today), at(wrong), at(today))} {
			if got := decide(founders); got.step != stepFound || got.founding.Revision != today.UnixMicro() {
				t.Errorf("with one clock at %v: got %s (%v) and %+v", wrong, got.step, got.why, got.founding)
			}
		}
	}
}
