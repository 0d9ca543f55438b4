package client

// gRPC pings no more often than every 10 s, and pings from a whole fleet would cost the servers cores.
// So a link is probed only when it is silent while something is due.

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// expect notes that so many more answers are due, or fewer.
func (l *link) expect(answers int32) {
	l.owed.Add(answers)
	if answers > 0 {
		l.unheard.Store(true)
		l.alertWatchdog()
	}
}

// expectEvents notes that a stream is busy, so that silence is suspect.
func (l *link) expectEvents() {
	l.busyUntil.Store(l.now() + int64(2*rules.SuspectAfter))
	l.alertWatchdog()
}

// allowFor excuses so much silence from now on.
func (l *link) allowFor(upload time.Duration) {
	if until := l.now() + int64(upload); until > l.excused.Load() {
		l.excused.Store(until)
	}
}

func (l *link) alertWatchdog() {
	if !l.alert.Load() && !l.alert.Swap(true) {
		l.wake.Raise()
	}
}

func (l *link) due() bool {
	return l.owed.Load() > 0 || l.unheard.Load() || l.now() < l.busyUntil.Load()
}

// watchOver probes the link whenever it has been silent for too long. Each answered probe doubles
// that time, so a call that waits for hours, as for a lock, costs no more than an idle watch.
func (l *link) watchOver() {
	idle := max(l.pool.config.IdleProbe, rules.SuspectAfter)
	patience, woken := idle, l.born
	timer := time.NewTimer(patience)
	defer timer.Stop()
	if time.Since(l.born) >= rules.SuspectAfter { // which may have been only a queue of handshakes
		l.sendPing()
	}
	for {
		select {
		case <-l.open.Done():
			return
		case <-l.wake:
			patience, woken = rules.SuspectAfter, time.Now()
			timer.Reset(patience)
			continue
		case <-timer.C:
		}
		if l.alert.Load() && !l.due() {
			l.alert.Store(false)
			patience = idle
			if l.due() { // it came while the alert was still set
				l.alertWatchdog()
			}
		}
		lag := l.pool.lag.get()                               // probes add to a congestion, so they outwait it by far
		if lag > 0 && time.Since(l.pinged) > rules.ShunTime { // the congestion may be over
			l.sendPing()
		}
		switch silence := min(l.silence(), time.Since(woken)) - 4*lag; {
		case l.users.Load() == 0 && !l.due():
			l.pool.closeIfIdleSpare(l)
			timer.Reset(patience)
		case silence < patience:
			timer.Reset(patience - max(silence, 0))
		default:
			l.alert.Store(false)
			l.probe()
			patience = min(2*patience, idle)
			timer.Reset(patience)
		}
	}
}

// sendPing returns a context that ends once a ping is answered. That outlasts its probe, so as to measure the lag.
func (l *link) sendPing() context.Context {
	if l.pinging.Swap(true) {
		return l.answered
	}
	answered, cancel := context.WithCancel(l.open)
	l.answered, l.pinged = answered, time.Now()
	go func() {
		began := time.Now()
		_, err := l.ping(answered)
		l.pinging.Store(false)
		if err != nil {
			return
		}
		cancel()
		if lag := l.pool.lag.get(); lag > 0 && time.Since(began) >= lag { // if that was a stall, it must leave no lag behind
			_, _ = l.ping(l.open) // which notes its own time
		}
	}()
	return answered
}

// probe returns once the replica has spoken, or another has taken its place.
// A client that can reach no other has nothing to gain by leaving.
func (l *link) probe() {
	before := l.heard.Load()
	silent := func() bool { return l.heard.Load() == before && l.open.Err() == nil }
	answered := l.sendPing()
	if grace := max(2*l.pool.lag.get(), time.Duration(l.excused.Load()-l.now())); grace > 0 {
		wait.Sleep(answered, grace)
	}
	for tick := range rules.ProbeTicks {
		if tick == rules.SpareTicks {
			l.pool.prepareSpare(l)
		}
		if !wait.Sleep(answered, rules.ProbeTick+2*l.roundTrip()/rules.ProbeTicks) || !silent() {
			return
		}
	}
	if l.pool.replace(answered, l, errSilent, silent) {
		l.close()
	}
}
