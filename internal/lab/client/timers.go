package client

import (
	"container/heap"
	"time"
)

type timer struct {
	at  time.Time
	run func()
}

// timers is a heap, with the soonest first.
type timers []*timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at.Before(t[j].at) }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(added any)    { *t = append(*t, added.(*timer)) }

func (t *timers) Pop() any {
	last := len(*t) - 1
	popped := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return popped
}

// After runs a function on the loop once the time has passed.
func (l *Loop) After(wait time.Duration, run func()) {
	heap.Push(&l.timers, &timer{time.Now().Add(wait), run})
}

func (l *Loop) runTimers(now time.Time) {
	for len(l.timers) > 0 && !l.timers[0].at.After(now) {
		heap.Pop(&l.timers).(*timer).run()
	}
}
