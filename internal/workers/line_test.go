package workers

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// crowd counts what becomes of the tasks in one line.
type crowd struct {
	line        *Line
	willing     bool // to give up
	ran, gaveUp atomic.Int32
	settled     sync.WaitGroup
}

func (c *crowd) Run() {
	c.line.Began()
	c.ran.Add(1)
	c.settled.Done()
}

func (c *crowd) GiveUp() bool {
	if c.willing {
		c.gaveUp.Add(1)
		c.settled.Done()
	}
	return c.willing
}

// gather has n tasks join a line on one processor, and so before any can run.
func gather(t *testing.T, n int, patience time.Duration, willing bool) *crowd {
	before, pool := runtime.GOMAXPROCS(1), NewPool()
	t.Cleanup(func() {
		pool.Close()
		runtime.GOMAXPROCS(before)
	})
	c := &crowd{line: pool.NewLine(patience), willing: willing}
	c.settled.Add(n)
	for range n {
		c.line.Join(c)
	}
	return c
}

func TestOtherWorkWaitsForFewOfACrowd(t *testing.T) {
	const size = 400 * abreast
	c := gather(t, size, time.Hour, true)
	var most int32
	for before := c.ran.Load(); before < size; before = c.ran.Load() {
		runtime.Gosched()
		most = max(most, c.ran.Load()-before)
	}
	if most > 8*abreast || c.gaveUp.Load() != 0 {
		t.Errorf("%d of %d tasks ran between two turns of other work, and %d gave up", most, size, c.gaveUp.Load())
	}
}

func TestOnlyWillingTasksThatWaitedGiveUp(t *testing.T) {
	const size = 100 * abreast
	for _, willing := range []bool{true, false} {
		c := gather(t, size, 0, willing)
		c.settled.Wait()
		if ran, gaveUp := c.ran.Load(), c.gaveUp.Load(); ran < abreast || ran+gaveUp != size || (gaveUp > 0) != willing {
			t.Errorf("willing %t: %d ran and %d gave up", willing, ran, gaveUp)
		}
	}
}

func TestALastingShortageShortensPatience(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		lasting bool
		waited  time.Duration
		gaveUp  int32
	}{{false, 999 * ms, 0}, {false, 1000 * ms, 1}, {true, 199 * ms, 0}, {true, 200 * ms, 1}} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool()
			defer pool.Close()
			task := &crowd{line: pool.NewLine(time.Second), willing: true}
			task.line.giveWay = func() bool { time.Sleep(c.waited); return c.lasting }
			task.line.starting.Store(abreast)
			task.settled.Add(1)
			task.line.Join(task)
			if task.settled.Wait(); task.gaveUp.Load() != c.gaveUp {
				t.Errorf("%+v: %d gave up", c, task.gaveUp.Load())
			}
		})
	}
}
