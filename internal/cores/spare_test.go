package cores

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestOnlyAllowedCoresCountAsIdle(t *testing.T) {
	var allowed unix.CPUSet
	for _, core := range []int{0, 2, 3} {
		allowed.Set(core)
	}
	const stat = "cpu  9 9 9 900 9 9\ncpu0 1 1 1 20 3 1\ncpu1 1 1 1 500 1 1\ncpu2 1 1 1 7 0 1\ncpu3 1\nintr 1 1 1 1 1 1\n"
	if got := idleTime(stat, &allowed); got != 30*tick {
		t.Errorf("idle for %v, want %v", got, 30*tick)
	}
}

func TestCoresAreSpareOnlyIfIdleAndWithinTheQuota(t *testing.T) {
	for _, c := range []struct {
		most       int
		used, idle time.Duration // cores
		want       bool
	}{{22, 6, 10, true}, {22, 6, 1, false}, {4, 3, 28, false}} {
		var m spareMeter
		first := m.note(spareMeter{time.Unix(1, 0), time.Hour, time.Hour}, c.most)
		got := m.note(spareMeter{time.Unix(2, 0), time.Hour + c.used*time.Second, time.Hour + c.idle*time.Second}, c.most)
		if first || got != c.want {
			t.Errorf("%+v: %v, and %v at the first reading", c, got, first)
		}
	}
}

func TestWorkDoesNotRestBesideSpareCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer spare.Store(false)
	defer waitEnds.Store(0)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		NoteWait(time.Hour, began)
		spare.Store(true)
		if GiveWay(time.Millisecond); time.Since(began) != 0 {
			t.Errorf("rested for %v", time.Since(began))
		}
	})
}

func TestTheCountDoesNotFallWhileRequestsQueue(t *testing.T) {
	needCores(t, 5)
	startFitting(t)
	waittest.Until(t, "the count has fallen", func() bool { return runtime.GOMAXPROCS(0) == fewest })
	keepQueueing(t)
	WithAtLeast(5, func() {})
	if got := runtime.GOMAXPROCS(0); got != 5 {
		t.Errorf("%d processors, want 5", got)
	}
	waitEnds.Store(0)
	waittest.Until(t, "the count has fallen again", func() bool { return runtime.GOMAXPROCS(0) == fewest })
}
