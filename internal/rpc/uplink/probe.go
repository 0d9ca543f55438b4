package uplink

// A crowd behind a slow link of its own looks just like a full link here, and the line then moves at that crowd's pace.
// Only a write to a quick client can show the difference, and that client is waiting in the line.
//
// So a waiter sends one byte ahead, as a probe. If that is acknowledged before an earlier write, then the
// earlier write is held up somewhere else. It stops counting, and the waiter goes to the head of the line.

import (
	"slices"
	"time"
)

const (
	// A waiter's first probe is due after firstProbe, and the next when it has waited probeBackOff times as long.
	firstProbe   = 2 * time.Millisecond
	probeBackOff = 2
	// Each look sends at most probesPerLook, and asks about at most mostProbes.
	probesPerLook, mostProbes = 8, 1024
)

type probe struct {
	Write
	at   time.Time
	from *waitingWrite
}

func (l *Lane) sendProbes() {
	now := time.Now()
	for _, w := range l.chooseForProbes(now, min(probesPerLook, mostProbes-len(l.probes))) {
		w.probeAfter = probeBackOff * now.Sub(w.since)
		write, sent := w.Probe()
		if sent {
			l.probes = append(l.probes, probe{write, now, w})
		}
	}
}

// chooseForProbes prefers waiters that have sent none, and the latest, since a slow crowd's have been there for long.
func (l *Lane) chooseForProbes(now time.Time, most int) []*waitingWrite {
	l.mu.Lock()
	defer l.mu.Unlock()
	var first, again []*waitingWrite
	for i := len(l.waiting) - 1; i >= 0 && len(first) < most; i-- {
		switch w := l.waiting[i]; {
		case w.probeAfter != firstProbe && len(again) == most, now.Sub(w.since) < w.probeAfter:
		case w.probeAfter == firstProbe:
			first = append(first, w)
		default:
			again = append(again, w)
		}
	}
	due := append(first, again...)
	return due[:min(len(due), most)]
}

// takeAcknowledgedProbes removes and returns them.
func (l *Lane) takeAcknowledgedProbes() (acknowledged []probe) {
	l.probes = slices.DeleteFunc(l.probes, func(p probe) bool {
		done := p.Conn.Acknowledged() > p.Offset
		if done {
			acknowledged = append(acknowledged, p)
		}
		return done
	})
	return acknowledged
}

// overtaken takes writes that were unacknowledged after these probes had been acknowledged.
// It returns how many of the writes a probe has passed, and the waiters of such probes.
func overtaken(left []sentWrite, acknowledged []probe) (passed int, quick []*waitingWrite) {
	for _, p := range acknowledged {
		earlier, _ := slices.BinarySearchFunc(left, p.at, func(w sentWrite, at time.Time) int { return w.at.Compare(at) })
		if earlier > 0 {
			passed, quick = max(passed, earlier), append(quick, p.from)
		}
	}
	return passed, quick
}

// putFirst moves a waiter to the head of the line, unless it has had its turn. It needs mu.
func (l *Lane) putFirst(w *waitingWrite) {
	if place := slices.Index(l.waiting, w); place > 0 {
		copy(l.waiting[1:], l.waiting[:place])
		l.waiting[0] = w
	}
}

// dropSpentProbes forgets those that have no earlier write left to pass. It needs mu.
func (l *Lane) dropSpentProbes() {
	l.probes = slices.DeleteFunc(l.probes, func(p probe) bool { return len(l.sent) == 0 || !l.sent[0].at.Before(p.at) })
}
