package upkeep

import (
	"testing"
	"time"
)

func TestTimelineOfAMonthIsSmallAndNeverAnswersLate(t *testing.T) {
	const seconds = 30 * 24 * 3600
	var timeline Timeline
	began := time.Now().Add(-seconds * time.Second).Truncate(time.Second)
	at := func(second int64) time.Time { return began.Add(time.Duration(second) * time.Second) }
	for second := int64(0); second < seconds; second += max(1, (seconds-second)/20_000) {
		timeline.Note(at(second), second+1, 0)
	}
	if len(timeline.points) > 10_000 {
		t.Errorf("%d points", len(timeline.points))
	}
	for age := int64(1); age < seconds; age = age*3/2 + 1 {
		want := seconds - age + 1
		if _, got, err := timeline.At(at(seconds - age)); err != nil || got > want || got < want-age/thinning {
			t.Errorf("%d s ago: revision %d, %v; want %d", age, got, err, want)
		}
	}
}

func TestTimelinesFillEachOthersGaps(t *testing.T) {
	began := time.Now().Add(-200 * time.Second).Truncate(time.Second)
	at := func(second int64) time.Time { return began.Add(time.Duration(second) * time.Second) }
	var restarted, steady, lagging Timeline
	for second := range int64(100) {
		revision := min(second, 70) // and then nothing is written
		if second < 20 || second > 60 {
			restarted.Note(at(second), revision, 0)
		}
		steady.Note(at(second-3600), revision, 0)
		lagging.Note(at(second).Add(time.Millisecond), revision/2, 0)
	}
	for _, second := range []int64{-1, 40, 150} {
		if _, got, err := restarted.At(at(second)); err == nil {
			t.Errorf("nobody looked at second %d, which is given revision %d", second, got)
		}
	}
	restarted.Merge(at(100), lagging.Encode(at(100)))
	restarted.Merge(at(100), steady.Encode(at(100-3600))) // whose clock is an hour slow
	for second, want := range map[int64]int64{10: 10, 40: 40, 90: 70} {
		if _, got, err := restarted.At(at(second).Add(time.Second / 2)); err != nil || got != want {
			t.Errorf("second %d: revision %d, %v; want %d", second, got, err, want)
		}
	}
}

func FuzzMergeTimeline(f *testing.F) {
	now := time.Unix(1000, 0)
	var seed Timeline
	seed.Note(now.Add(-time.Second), 5, 0)
	seed.Note(now, 9, 0)
	f.Add(seed.Encode(now))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var merged Timeline
		merged.Merge(now, encoded)
		for i := 1; i < len(merged.points); i++ {
			if a, b := merged.points[i-1], merged.points[i]; b.at < a.at || b.revision < a.revision {
				t.Fatalf("%v follows %v", b, a)
			}
		}
	})
}
