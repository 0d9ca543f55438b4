package join

import (
	"testing"
	"time"
)

func TestClocksThatWereNeverSetOutvoteNoOther(t *testing.T) {
	unset, right, ahead := Standing{Clock: time.Unix(60, 0)}, Standing{Clock: today}, Standing{Clock: today.Add(time.Hour)}
	for _, c := range []struct {
		founders []Standing
		want     Standing
	}{
		{[]Standing{right, unset, unset}, right},
		{[]Standing{ahead, unset, right}, right},
		{[]Standing{ahead, right, unset, unset, unset}, right},
		{[]Standing{unset, unset, unset}, unset},
	} {
		if got := middleClock(c.founders); !got.Equal(c.want.Clock) {
			t.Errorf("%d founders went by %v, and not by %v", len(c.founders), got, c.want.Clock)
		}
	}
}
