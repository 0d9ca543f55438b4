package workers

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type nap struct{ finished atomic.Int32 }

func (n *nap) Run() {
	time.Sleep(time.Second)
	n.finished.Add(1)
}

func TestTasksOverlapAndGoroutinesAreReusedTrimmedAndJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, task := NewPool(), &nap{}
		expect := func(finished int32, goroutines int) {
			t.Helper()
			synctest.Wait()
			if task.finished.Load() != finished || p.count != goroutines {
				t.Fatalf("%d tasks finished on %d goroutines, want %d on %d", task.finished.Load(), p.count, finished, goroutines)
			}
		}
		for round := range int32(2) {
			for range 8 {
				p.Start(task)
			}
			time.Sleep(time.Second)
			expect(8*(round+1), 8)
		}
		p.Trim()
		expect(16, 6)
		p.Start(task)
		p.Close()
		expect(17, 0)
	})
}
