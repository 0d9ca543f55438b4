package auth

import (
	"hash/maphash"
	"slices"
	"sync"
)

// keptEdits bounds an editLog. A cached value is worked out afresh once in so many edits.
const keptEdits = 1 << 15

// An editLog is the latest unbroken run of edits that the process has applied. An epoch digests the one
// before it and the edit, so what the log says of two epochs holds in any file, and even if a batch was dropped.
type editLog struct {
	mu     sync.RWMutex
	places map[epoch]int // in the run, from zero
	last   epoch
	// changed has the place of each subject's last change, by its hash. Two that collide only seem to change more often.
	changed map[uint64]int
	// prefixes has the lengths of the prefixes among them.
	prefixes []int
}

var edits editLog

// add notes that an edit led from one epoch to another, and changed nothing that is cached but subjects.
func (l *editLog) add(before, after epoch, subjects []Subject) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.places[after]; known {
		return
	}
	if l.places == nil || before != l.last || len(l.places) > keptEdits {
		l.places, l.changed, l.prefixes = map[epoch]int{before: 0}, map[uint64]int{}, nil
	}
	if slices.Contains(subjects, Subject{}) {
		clear(l.places)
		clear(l.changed)
	}
	place := len(l.places)
	l.places[after], l.last = place, after
	for _, s := range subjects {
		l.changed[maphash.Comparable(cacheSeed, s)] = place
		if s.Prefix && !slices.Contains(l.prefixes, len(s.Name)) {
			l.prefixes = append(l.prefixes, len(s.Name))
		}
	}
}

// spare reports whether it is known that one epoch led to another with no change to some sources.
func (l *editLog) spare(s sources, from, to epoch) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	first, known := l.places[from]
	if !known || l.places[to] <= first {
		return false
	}
	changed := func(s Subject) bool { return l.changed[maphash.Comparable(cacheSeed, s)] > first }
	prefixChanged := func(length int) bool {
		return length <= len(s.user) && changed(Subject{Name: s.user[:length], Prefix: true})
	}
	if s.user != "" && (changed(Subject{Name: s.user}) || slices.ContainsFunc(l.prefixes, prefixChanged)) {
		return false
	}
	if s.policy && changed(Subject{Policy: true}) {
		return false
	}
	return !slices.ContainsFunc(s.roles, func(role string) bool { return changed(Subject{Name: role, Role: true}) })
}
