package token

import (
	"hash/maphash"
	"strings"
	"sync"
)

// Between them the shards remember 131,072 tokens, or 16 MiB of them.
const (
	shards        = 64
	tokensInShard = 2048
	bytesInShard  = 256 << 10
)

// uses gathers the tokens that clients present, each once until it is told to forget.
// They have not been checked, so its memory is bounded.
type uses struct {
	seed   maphash.Seed
	shards [shards]shard
}

type shard struct {
	mu      sync.RWMutex
	seen    map[uint64]struct{} // by hash, so that a look-up touches no other memory
	pending []string
	bytes   int // in pending
	peeked  int // how many of pending
}

// note reports whether the token is news.
func (u *uses) note(token string) bool {
	hash := maphash.String(u.seed, token)
	s := &u.shards[hash%shards]
	s.mu.RLock()
	_, seen := s.seen[hash]
	s.mu.RUnlock()
	if seen {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pending) == tokensInShard || s.bytes >= bytesInShard {
		return false // it has not been seen, so its next use counts
	}
	if s.seen == nil || len(s.seen) == tokensInShard {
		s.seen = map[uint64]struct{}{}
	}
	s.seen[hash], s.pending, s.bytes = struct{}{}, append(s.pending, strings.Clone(token)), s.bytes+len(token)
	return true
}

// take returns the tokens that have been noted since the last call.
func (u *uses) take() (tokens []string) {
	u.each(func(s *shard) { tokens, s.pending, s.bytes, s.peeked = append(tokens, s.pending...), nil, 0, 0 })
	return tokens
}

// peek returns the tokens that have been noted since the last peek or take, and keeps them.
func (u *uses) peek() (tokens []string) {
	u.each(func(s *shard) { tokens, s.peeked = append(tokens, s.pending[s.peeked:]...), len(s.pending) })
	return tokens
}

// putBack returns tokens that were taken but not reported.
func (u *uses) putBack(tokens []string) {
	if len(tokens) > 0 {
		u.forget()
	}
	for _, token := range tokens {
		u.note(token)
	}
}

// forget has each token's next use noted again.
func (u *uses) forget() { u.each(func(s *shard) { s.seen = nil }) }

// forgetOne is forget for one token.
func (u *uses) forgetOne(token string) {
	hash := maphash.String(u.seed, token)
	s := &u.shards[hash%shards]
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.seen, hash)
}

func (u *uses) each(change func(*shard)) {
	for i := range u.shards {
		s := &u.shards[i]
		s.mu.Lock()
		change(s)
		s.mu.Unlock()
	}
}
