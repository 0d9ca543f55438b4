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
