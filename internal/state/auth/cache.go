package auth

import (
	"hash/maphash"
	"sync"

	"github.com/swapline/swapline/internal/memory"
)

const (
	cacheShards = 64
	// entryOverhead is about what an entry takes in a map.
	entryOverhead = 128
)

var cacheSeed = maphash.MakeSeed()

// A derived value was worked out from the secret and from some users and roles, and from nothing else of the auth state.
type derived interface {
	sources() sources
	// size is about the bytes that it does not share.
	size() int
}

// sources are a user, unless that is empty, roles, and perhaps the whole list of rules.
type sources struct {
	user   string
	roles  []string
	policy bool
}

// An epochCache remembers derived values. An entry is right for any view of any file with the epoch that
// it was made in, and for a later one if none of its sources has changed in between. It is never used for
// another. That is why a cache can belong to the process, and nobody has to empty it.
type epochCache[V derived] struct {
	mostBytes int64
	shards    [cacheShards]cacheShard[V]
}

type cacheShard[V derived] struct {
	mu      sync.RWMutex
	bytes   int
	entries map[string]cacheEntry[V]
}

type cacheEntry[V derived] struct {
	epoch epoch
	value V
}

func (e *cacheEntry[V]) holdsIn(later epoch) bool {
	return e.epoch == later || edits.spare(e.value.sources(), e.epoch, later)
}

func (c *epochCache[V]) shard(key string) *cacheShard[V] {
	return &c.shards[maphash.String(cacheSeed, key)%cacheShards]
}

func (c *epochCache[V]) get(e epoch, key string) (none V, found bool) {
	s := c.shard(key)
	s.mu.RLock()
	entry, found := s.entries[key]
	s.mu.RUnlock()
	if found && entry.holdsIn(e) {
		return entry.value, true
	}
	return none, false
}

// put keeps key, which must not be part of a larger buffer. Entries make room at random, which
// still keeps most of them where more callers than fit take turns.
func (c *epochCache[V]) put(e epoch, key string, value V) {
	s, most := c.shard(key), int(memory.Budget(c.mostBytes)/cacheShards)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries == nil {
		s.entries = map[string]cacheEntry[V]{}
	}
	s.remove(key)
	s.bytes += entryOverhead + len(key) + value.size()
	for other := range s.entries {
		if s.bytes <= most {
			break
		}
		s.remove(other)
	}
	s.entries[key] = cacheEntry[V]{e, value}
}

// prune removes the entries that are of no use in an epoch.
func (s *cacheShard[V]) prune(e epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, entry := range s.entries {
		if !entry.holdsIn(e) {
			s.remove(key)
		}
	}
}

func (s *cacheShard[V]) remove(key string) {
	if entry, found := s.entries[key]; found {
		s.bytes -= entryOverhead + len(key) + entry.value.size()
		delete(s.entries, key)
	}
}
