package guard

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const mostSuspects = 1 << 16

// suspects is a set of names that empties by itself.
type suspects struct {
	count atomic.Int32

	mu sync.RWMutex
	// fresh says of each whether it has been added since the last sweep.
	fresh   map[string]bool
	lengths []int // of those names, and perhaps of some that have left
}

func (s *suspects) empty() bool { return s.count.Load() == 0 }

func (s *suspects) add(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.fresh) == 0 {
		s.fresh, s.lengths = map[string]bool{}, nil
		time.AfterFunc(suspicionTime, s.sweep)
	}
	if _, known := s.fresh[name]; known || len(s.fresh) < mostSuspects {
		s.fresh[name] = true
	}
	if s.count.Store(int32(len(s.fresh))); !slices.Contains(s.lengths, len(name)) {
		s.lengths = append(s.lengths, len(name))
	}
}

func (s *suspects) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.fresh, func(_ string, fresh bool) bool { return !fresh })
	for name := range s.fresh {
		s.fresh[name] = false
	}
	if s.count.Store(int32(len(s.fresh))); len(s.fresh) > 0 {
		time.AfterFunc(suspicionTime, s.sweep)
	}
}

func (s *suspects) has(name string) bool {
	if s.empty() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, known := s.fresh[name]
	return known
}

func (s *suspects) hasPrefixOf(key []byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.lengths, func(n int) bool {
		_, known := s.fresh[string(key[:min(n, len(key))])]
		return known
	})
}
