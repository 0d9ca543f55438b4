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

func (t *timers) add(wait time.Duration, run func()) { heap.Push(t, &timer{time.Now().Add(wait), run}) }
func (t timers) due(now time.Time) bool              { return len(t) > 0 && !t[0].at.After(now) }
func (t *timers) runFirst()                          { heap.Pop(t).(*timer).run() }

// After runs a function on the loop once the time has passed.
func (l *Loop) After(wait time.Duration, run func()) { l.timers.add(wait, run) }

// soonTick is how much later than it was asked to Soon may run a function.
const soonTick = 5 * time.Millisecond

// Soon is After for the timers that every request sets, and that seldom have anything to do. Those of
// one tick share a place in the heap, whose cache misses would otherwise cost more than the request.
func (l *Loop) Soon(wait time.Duration, run func()) {
	if wait <= 0 {
		l.After(0, run)
		return
	}
	tick := int64((time.Since(l.born)+wait)/soonTick) + 1
	if l.ticks[tick] == nil {
		l.After(time.Until(l.born.Add(time.Duration(tick)*soonTick)), func() { l.runTick(tick) })
	}
	l.ticks[tick] = append(l.ticks[tick], run)
}

// runTick leaves what it cannot do in a short while to a later turn.
func (l *Loop) runTick(tick int64) {
	runs := l.ticks[tick]
	now := min(len(runs), turnWrites)
	l.ticks[tick] = runs[now:]
	if now < len(runs) {
		heap.Push(&l.timers, &timer{l.born.Add(time.Duration(tick) * soonTick), func() { l.runTick(tick) }})
	} else {
		delete(l.ticks, tick)
	}
	for _, run := range runs[:now] {
		run()
	}
}

// runTimers ends overdue calls and runs what is due, for one turn. Timers that renew
// themselves would otherwise keep a loop that is behind from the input that stops them.
func (l *Loop) runTimers(now time.Time) {
	for l.pings.due(now) { // a failure that was noticed late would put off its reads' retries unseen
		l.pings.runFirst()
	}
	turn, writes := fullTurn, turnWrites
	if l.timers.due(now) {
		due := l.timers[0].at
		if l.OnTimers != nil {
			l.OnTimers(due, now)
		}
		if now.Sub(due) < l.putOff() {
			turn, writes = shortTurn, shortTurnWrites
		}
	}
	until, most := time.Now().Add(turn), len(l.unflushed)+writes
	for l.expireCall(now) || l.runTimer(now) {
		if len(l.unflushed) >= most || time.Now().After(until) {
			return
		}
	}
}

func (l *Loop) runTimer(now time.Time) bool {
	due := l.timers.due(now)
	if due {
		l.timers.runFirst()
	}
	return due
}

func (l *Loop) expireCall(now time.Time) bool {
	if l.calls.Len() == 0 {
		return false
	}
	oldest := l.calls.Front().Value.(*leanStream)
	if oldest.deadline.After(now) {
		return false
	}
	if oldest.conn.Poll(); !oldest.ended {
		oldest.expire()
	}
	return true
}

// untilTimer shortens a wait to when a timer or a deadline is next due.
func (l *Loop) untilTimer(now time.Time, wait time.Duration) time.Duration {
	if len(l.timers) > 0 {
		wait = min(wait, l.timers[0].at.Sub(now))
	}
	if len(l.pings) > 0 {
		wait = min(wait, l.pings[0].at.Sub(now))
	}
	if l.calls.Len() > 0 {
		wait = min(wait, l.calls.Front().Value.(*leanStream).deadline.Sub(now))
	}
	return wait
}
