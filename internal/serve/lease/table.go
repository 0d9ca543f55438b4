package lease

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/state"
)

type timer struct {
	state.LeaseStamp
	deadline time.Duration // on the lease clock
	era      uint32        // in which it started
	holder   holder
	granted  uint64 // the index of the grant, or zero if this member has not applied that
}

// A table has a timer for each lease, in no order. Every replica's applier restarts
// timers all the time, while only the leader looks for those that are due, a few times a second.
// So a restart is one lookup, and the search is a pass over memory. The zero value is empty.
type table struct {
	timers []timer
	places map[int64]int // by lease ID
	// soonest is no later than any deadline.
	soonest time.Duration
}

func (t *table) get(id int64) (timer, bool) {
	if place, ok := t.places[id]; ok {
		return t.timers[place], true
	}
	return timer{}, false
}

func (t *table) set(fresh timer) {
	t.soonest = min(t.soonest, fresh.deadline)
	if place, ok := t.places[fresh.ID]; ok {
		t.timers[place] = fresh
		return
	}
	if t.places == nil {
		t.places = map[int64]int{}
	}
	t.places[fresh.ID] = len(t.timers)
	t.timers = append(t.timers, fresh)
}

func (t *table) remove(id int64) {
	place, ok := t.places[id]
	if !ok {
		return
	}
	last := t.timers[len(t.timers)-1]
	t.timers[place], t.places[last.ID] = last, place
	t.timers = t.timers[:len(t.timers)-1]
	delete(t.places, id)
}

// A dueTest says which timers have run out at one moment.
type dueTest struct {
	now     time.Duration
	grace   time.Duration
	redials redialWait
}

func (d dueTest) holdsFor(running timer) bool {
	return running.deadline <= d.now-max(d.grace, d.redials.holdsBack(running.granted))
}

// due returns up to so many of the timers that have run out.
func (t *table) due(test dueTest, most int) (due []timer) {
	if test.now-test.grace < t.soonest {
		return nil
	}
	soonest := time.Duration(math.MaxInt64)
	for _, running := range t.timers {
		soonest = min(soonest, running.deadline)
		if !test.holdsFor(running) {
			continue
		}
		if due = append(due, running); len(due) == most {
			return due
		}
	}
	t.soonest = soonest
	return due
}
