package archive

import (
	"testing"
	"time"
)

// The clock is an hour ahead for one file. Release 6 dates those after it a millisecond apart.
//
// Promises: restore-10.
func TestATimeGivesItsOwnStateOrNoneAfterRelease6HidAStepOfTheClock(t *testing.T) {
	dir, files := fixture(t)
	ahead := files[3].end.Time.Add(time.Hour)
	rewrite(t, dir, files[3], ahead, time.Hour)
	for i, f := range files[4:] {
		rewrite(t, dir, f, ahead.Add(time.Duration(i+1)*time.Millisecond), 0)
	}
	if got, err := restore(t, dir, Target{time: files[6].end.Time}.String()); err == nil && got != "18: a=4" {
		t.Errorf("a time after the step gave %q", got)
	}
	if got, err := restore(t, dir, Target{time: files[2].end.Time}.String()); got != "3: a=1 b=2" {
		t.Errorf("a time before the step gave %q and %v", got, err)
	}
}
