package auth

import (
	"hash/maphash"
	"sync"
)

// A cache holds 131,072 entries: three for each machine of a large fleet.
const (
	cacheShards    = 64
	entriesInShard = 2048
)

var cacheSeed = maphash.MakeSeed()

// An epochCache remembers what was worked out from users and roles. An entry is
// a pure function of its key and of the auth state that its epoch digests, so it
// is right for any view of any file with that epoch, and is never used for
// another. That is why a cache can belong to the process, and needs no invalidation.
type epochCache[K comparable, V any] [cacheShards]cacheShard[K, V]

type cacheShard[K comparable, V any] struct {
	mu      sync.RWMutex
	epoch   epoch
	entries map[K]V
}

func (c *epochCache[K, V]) shard(key K) *cacheShard[K, V] {
	return &c[maphash.Comparable(cacheSeed, key)%cacheShards]
}

func (c *epochCache[K, V]) get(e epoch, key K) (value V, found bool) {
	s := c.shard(key)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.epoch == e {
		value, found = s.entries[key]
	}
	return value, found
}

// put keeps key, which must not be part of a larger buffer.
func (c *epochCache[K, V]) put(e epoch, key K, value V) {
	s := c.shard(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.epoch != e || s.entries == nil || len(s.entries) == entriesInShard {
		s.epoch, s.entries = e, map[K]V{}
	}
	s.entries[key] = value
}
