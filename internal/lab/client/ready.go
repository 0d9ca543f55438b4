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
	// readyBatch is how many sockets are served between two looks at the timers.
	readyBatch = 64
	// leastUnasked is how many of the second line are served however long the first is.
	leastUnasked = 32
	// pollBatch is how many sockets one poll can report.
	pollBatch = 1024
)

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
			conn := l.conns[event.Fd]
			if conn == nil {
				if event.Fd == int32(l.wakeup) {
					l.woken = true
				}
				continue
			}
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

// serve reads from the first sockets of a line, and returns how many.
func (l *Loop) serve(line, most int) int {
	batch := l.ready[line][:min(most, len(l.ready[line]))]
	l.ready[line] = l.ready[line][len(batch):]
	for _, v := range batch {
		if !v.conn.inLine[line] {
			continue // it was served from the other line
		}
		v.conn.inLine = [lines]bool{}
		v.conn.read(v.since)
	}
	if len(batch) > 0 && line == awaited && l.OnLap != nil {
		l.OnLap(batch[0].since, time.Now())
	}
	return len(batch)
}
