package backend

import "time"

// Compaction shares the flusher with new writes, and garbage that waits costs
// only space. So the sweep gives way to writes that are piling up, as they do in
// a replay after a swap. It also waits while a Checkpoint pins the file: no page
// that it freed could be reused, and each that it rewrote would grow the file.
//
// In a busy store it goes little faster than the writes. Every replica compacts
// at the same entry, so a sweep at full speed is a burst of scattered pages on
// all their disks at once, and a log's sync waits behind it.

// sweepState is what the flusher knows of compaction in its file.
type sweepState struct {
	sweeping  bool      // it may have more to remove
	spared    bool      // it may have left garbage for later
	tally     tally     // of that garbage
	writes    rate      // of revisions
	postponed bool      // it gave way at the last flush
	nextStep  time.Time // it is ahead of its pace until then
	unswept   int64     // bytes flushed since it last finished
}

const (
	// unsweptShare bounds the wait: a quarter of the bytes in use may be written
	// before the sweep must finish.
	unsweptShare = 4
	// sweepPace is how much faster than they are made a paced sweep passes
	// revisions. It is done a fifth of the time before the next compaction.
	sweepPace = 1.25
	// paceSlack is how much time steps may make up, after a flush has held them up.
	paceSlack = time.Second
)

// pacedSweep returns the removals that go with a flush of changes.
func (g *generation) pacedSweep(changes *overlay, mark Mark) (*overlay, error) {
	h := g.handle
	g.unswept += int64(changes.bytes)
	overdue := g.unswept >= min(g.base.inUse/unsweptShare, h.opts.Quota-g.base.inUse)
	pressed := changes.bytes >= h.limits.flushBytes*3/2 || g.replaying.Load() && changes != noChanges || g.file.checkpointed()
	canWait := !overdue && !g.sweepAwaited()
	if g.postponed = canWait && pressed; g.postponed || canWait && time.Now().Before(g.nextStep) {
		g.sweeping = true
		return noChanges, nil
	}
	budget := h.limits.sweepBytes
	if overdue { // more than was written, so that removal keeps up at any rate of writes
		budget += changes.len() * entryOverhead
	}
	s := g.newSweep(changes, mark)
	paced := s.busy && canWait
	err := g.sweep(s, func() bool { return s.upper.bytes >= budget || paced && s.passed > 0 })
	if paced {
		g.pace(s.passed)
	} else {
		g.nextStep = time.Time{}
	}
	if !g.sweeping {
		g.unswept = 0
	}
	return s.upper, err
}

// pace puts off the next step by the time that is due to the revisions passed.
func (g *generation) pace(passed int64) {
	from := time.Now().Add(-paceSlack)
	if g.nextStep.After(from) {
		from = g.nextStep
	}
	seconds := min(float64(passed)/(sweepPace*g.writes.perSecond), g.handle.limits.sweepPause.Seconds())
	g.nextStep = from.Add(time.Duration(seconds * float64(time.Second)))
}
