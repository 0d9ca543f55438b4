package health

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// A meter times one part's steps by looking at it now and then. Steps that fit
// between two looks take no time, so a healthy replica's report does not change.
type meter struct {
	last wait.Progress
	// stall is how long the running step has taken, and latest how long the last one took.
	stall, latest time.Duration
	// longest is the longest finished step of this period and of the last. A period
	// ends only with a step, so an idle part is taken to be as slow as it last was.
	longest [2]time.Duration
	period  time.Duration
}

// look notes the part's progress, some time after the last look.
func (m *meter) look(p wait.Progress, elapsed time.Duration) {
	m.period += elapsed
	switch {
	case p.Busy && p == m.last:
		m.stall += elapsed
	case p.Done != m.last.Done || m.last.Busy:
		if m.period > paceMemory {
			m.longest, m.period = [2]time.Duration{0, m.longest[0]}, 0
		}
		m.longest[0], m.latest, m.stall = max(m.longest[0], m.stall), m.stall, 0
	}
	m.last = p
}

// A stopwatch counts the syncs of one worker, and times each. Looks alone would round
// a sync down to whole heartbeats, and a hand-over waits for several in a row.
type stopwatch struct {
	wait.Steps
	// took is the time of the last one that has ended.
	took atomic.Int64
}

func (s *stopwatch) start() (done func()) {
	began := time.Now()
	s.Begin()
	return func() {
		s.took.Store(int64(time.Since(began)))
		s.End()
	}
}

// read is look, but gives a sync that has ended its exact time, if that is at least an interval.
func (m *meter) read(s *stopwatch, elapsed, interval time.Duration) {
	p := s.Progress()
	if took := time.Duration(s.took.Load()); p.Done != m.last.Done && took >= interval {
		// It began and ended within a look of what was seen. Any more is a pause of the whole process.
		m.stall = max(m.stall, min(took, m.stall+interval+elapsed))
	}
	m.look(p, elapsed)
}

// worse returns the readings of a part that has two workers.
func worse(a, b meter) meter {
	return meter{stall: max(a.stall, b.stall), latest: max(a.latest, b.latest), longest: [2]time.Duration{a.usual(), b.usual()}}
}

// usual returns the longest of the recent steps that have finished.
func (m *meter) usual() time.Duration { return max(m.longest[0], m.longest[1]) }

// pace returns the longest of the recent steps, the running one included.
func (m *meter) pace() time.Duration { return max(m.usual(), m.stall) }

// A trail remembers how far the cluster had got at each recent moment. It lets
// lag be measured in time: a count of entries means minutes when writes are few.
type trail struct{ marks []sample }

type sample struct {
	at    time.Time
	index uint64
}

func (t *trail) note(now time.Time, index uint64) {
	for len(t.marks) > 0 && now.Sub(t.marks[0].at) > trailLength {
		t.marks = t.marks[1:]
	}
	t.marks = append(t.marks, sample{now, index})
}

// since returns the first index noted after a moment, or else the last one.
func (t *trail) since(moment time.Time) uint64 {
	if len(t.marks) == 0 {
		return 0
	}
	i, _ := slices.BinarySearchFunc(t.marks, moment, func(m sample, moment time.Time) int { return m.at.Compare(moment) })
	return t.marks[min(i, len(t.marks)-1)].index
}
