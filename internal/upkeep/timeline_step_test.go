package upkeep

import (
	"testing"
	"time"
	"unsafe"
)

// stepped returns what time.Now gives at a moment if the wall clock has been set by so much. No API builds such a time.
func stepped(t *testing.T, at time.Time, step time.Duration) time.Time {
	type layout struct {
		wall      uint64
		monotonic time.Duration
	}
	result := at.Add(step)
	(*layout)(unsafe.Pointer(&result)).monotonic -= step
	if result.Sub(at) != 0 || result.Round(0).Sub(at) != step {
		t.Fatal("time.Time has another layout")
	}
	return result
}

// Promises: restore-9.
func TestAStepOfOneMembersClockMovesNoRevisionInTime(t *testing.T) {
	for _, step := range []time.Duration{15 * time.Second, -15 * time.Second} {
		began := time.Now()
		at := func(second int64) time.Time { return began.Add(time.Duration(second) * time.Second) }
		var steady, corrected Timeline
		for second := range int64(60) {
			steady.Note(at(second), second, 0)
			if second < 50 {
				corrected.Note(stepped(t, at(second), -step), second, 0)
			} else {
				corrected.Note(at(second), second, 0)
			}
		}
		for name, members := range map[string][]*Timeline{"alone": {&corrected}, "with another": {&steady, &corrected}} {
			var all Timeline
			for _, member := range members {
				all.Merge(at(60), member.Encode(at(60)))
			}
			if _, got, err := all.At(at(40).Add(time.Second / 2).Round(0)); got != 40 {
				t.Errorf("after a step of %v, the member %s gives revision %d and %v, want 40", step, name, got, err)
			}
		}
	}
}

// The writes of the last moments before an outage have no note until it has ended.
func TestATimeInAnOutageIsRefusedUnlessNothingWasWrittenAroundIt(t *testing.T) {
	for after, refused := range map[int64]bool{5: false, 9: true} {
		var timeline Timeline
		began := time.Now().Add(-4 * time.Second)
		timeline.Note(began, 5, 0)
		timeline.Note(began.Add(4*time.Second), after, 0)
		if _, got, err := timeline.At(began.Add(1500 * time.Millisecond)); refused != (err != nil) {
			t.Errorf("between revisions 5 and %d, got %d and %v", after, got, err)
		}
	}
}
