package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// Sockets with input wait in two lines. Those that owe the reply to a call go first, so that an
// event for every connection at once does not add the loop's own work to the calls' latency.
const (
	awaited = iota
	unasked
	lines
)

const (
	// A line is served for this long between two looks at the timers. The second has
	// the short turn, unless its first socket has waited for longWait, or a backlog waits behind it
	// and the loop is on time.
	fullTurn  = time.Millisecond
	shortTurn = 100 * time.Microsecond
	longWait  = 250 * time.Millisecond
	// While requests are late, timers, the second line and the backlog give way until they are giveWay
	// times as late, but for no more than mostPutOff. Otherwise the servers would meet less than was planned.
	giveWay    = 8
	mostPutOff = 250 * time.Millisecond
	// turnWrites is about how many sockets can be written to in a full turn.
	turnWrites      = 64
	shortTurnWrites = turnWrites / int(fullTurn/shortTurn)
	// pollBatch is how many sockets one poll can report.
	pollBatch = 1024
)

// putOff is how long other work gives way to requests just now.
func (l *Loop) putOff() time.Duration { return min(giveWay*l.late, mostPutOff) }

// visit is a place in a line.
type visit struct {
	conn  *leanConn
	since time.Time
}

// gather puts in line the sockets that have got input since the given time. Each is reported once.
func (l *Loop) gather(since time.Time) {
	for count := len(l.events); count == len(l.events); {
		count = l.pollNow()
		for _, event := range l.events[:count] {
			if event.Fd == int32(l.wakeup) {
				l.woken = true
				continue
			}
			conn := l.conns[event.Fd]
			if event.Events&unix.EPOLLOUT != 0 && len(conn.socket.unsent) > 0 {
				conn.needsFlush()
			}
			if event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
				conn.socket.ending = true
			}
			if event.Events&^unix.EPOLLOUT != 0 {
				l.line(conn, since)
			}
		}
	}
}

func (l *Loop) line(conn *leanConn, since time.Time) {
	line := unasked
	if len(conn.streams.calls) > 0 {
		line = awaited
	}
	if !conn.inLine[line] {
		conn.inLine[line] = true
		l.ready[line] = append(l.ready[line], visit{conn, since})
	}
}

// serve reads from the first sockets of a line, for a turn and at least that many, or all once.
// Going round again for that number would give a few sockets with a backlog of events all of the time.
func (l *Loop) serve(line, least int) {
	if len(l.ready[line]) == 0 {
		return
	}
	least = min(least, len(l.ready[line]))
	since, now, turn := l.ready[line][0].since, time.Now(), fullTurn
	if line == unasked && now.Sub(since) < longWait+l.putOff() && (l.behind || len(l.backlog.work) == 0) {
		turn = shortTurn
	}
	for until := now.Add(turn); len(l.ready[line]) > 0 && (least > 0 || now.Before(until)); now = time.Now() {
		if queue := l.ready[line]; len(queue) > 2 {
			prefetch(queue[1].conn, queue[2].conn)
		}
		conn, waiting := l.ready[line][0].conn, l.ready[line][0].since
		if l.ready[line] = l.ready[line][1:]; conn.inLine[line] { // or else it was served from the other line
			conn.inLine = [lines]bool{}
			conn.read(waiting)
			least--
		}
	}
	if l.OnLap != nil {
		l.OnLap(line == awaited, since, now)
	}
}
