package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBeatsThatBeginApartFallTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		Beat(t.Context(), time.Second)
		first := time.Now()
		time.Sleep(800 * time.Millisecond)
		for _, want := range []time.Duration{time.Second, 1250 * time.Millisecond} {
			if Beat(t.Context(), 250*time.Millisecond); time.Since(first) != want {
				t.Errorf("a beat after %v, want %v", time.Since(first), want)
			}
		}
	})
}
