package client

import "time"

// backlogPatience is how long the backlog may stand still for input that never ends.
// One dial brings about a millisecond of work, so this leaves nearly all of the loop to the traffic.
const backlogPatience = 20 * time.Millisecond

// backlog is work that thousands of real clients would do at once, and one thread cannot.
type backlog struct {
	work  []deferred // the oldest first
	moved time.Time
}

type deferred struct {
	run   func()
	since time.Time
}

// Defer runs a function on the loop, in the time that calls and input leave over. So a crowd
// that connects does so as fast as the loop can, and is not in the latency of those that are connected.
func (l *Loop) Defer(run func()) { l.backlog.work = append(l.backlog.work, deferred{run, time.Now()}) }

// serveRest gives one turn to input that no call awaits, and what is left of it to the backlog.
func (l *Loop) serveRest() {
	b := &l.backlog
	if len(b.work) == 0 {
		l.serve(unasked, 0)
		return
	}
	until, most := time.Now(), len(l.unflushed)+turnWrites
	if !l.behind || until.Sub(b.work[0].since) > mostPutOff { // or the requests' lateness would pass for the servers'
		until = until.Add(fullTurn)
	}
	l.serve(unasked, 0)
	for now := time.Now(); len(b.work) > 0 && (now.Before(until) && len(l.unflushed) < most || now.Sub(b.moved) > backlogPatience); now = b.moved {
		run := b.work[0].run
		b.work[0], b.work = deferred{}, b.work[1:]
		run()
		b.moved = time.Now()
	}
}
