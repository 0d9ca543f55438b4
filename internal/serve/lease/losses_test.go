package lease

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestManyExpiriesTogetherAreLoggedOnceAndATrickleNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines strings.Builder
		var l losses
		log := slog.New(slog.NewTextHandler(&lines, nil))
		for range 600 {
			l.note(3, 1000, log)
			time.Sleep(time.Second)
		}
		if lines.Len() > 0 {
			t.Errorf("a trickle logged %s", &lines)
		}
		time.Sleep(2 * lossWindow)
		for left := 970; left > 0; left -= 30 {
			l.note(30, left, log)
		}
		if got := lines.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, "expired=60 left=940") {
			t.Errorf("a fleet's end logged %s", got)
		}
	})
}
