package lease

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/memory"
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
	places memory.Table[int] // by lease ID
	// soonest is no later than any deadline.
	soonest time.Duration
}

func (t *table) get(id int64) (timer, bool) {
	if place := t.places.Get(uint64(id)); place != nil {
		return t.timers[*place], true
	}
	return timer{}, false
}

// prefetch asks for the memory of the timers that are about to be restarted, so that the waits for it overlap.
func (t *table) prefetch(changes []state.LeaseChange) {
	for i := range changes {
		t.places.Prefetch(uint64(changes[i].ID))
	}
	for i := range changes {
		if place := t.places.Get(uint64(changes[i].ID)); place != nil {
			memory.PrefetchWhole(&t.timers[*place])
		}
	}
}

func (t *table) set(fresh timer) {
	t.soonest = min(t.soonest, fresh.deadline)
	if place := t.places.Get(uint64(fresh.ID)); place != nil {
		t.timers[*place] = fresh
		return
	}
	t.places.Set(uint64(fresh.ID), len(t.timers))
	t.timers = append(t.timers, fresh)
}

func (t *table) remove(id int64) {
	place := t.places.Get(uint64(id))
	if place == nil {
		return
	}
	last := t.timers[len(t.timers)-1]
	t.timers[*place] = last
	t.places.Set(uint64(last.ID), *place)
	t.timers = t.timers[:len(t.timers)-1]
	t.places.Delete(uint64(id))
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
