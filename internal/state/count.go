package state

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The index counts the keys of the newest revision. But the later pages of a list
// are read at a past one, and each carries the exact count of all the keys after it.
// Visiting them each time would make a list quadratic. The keys at a revision never
// change, so the first count leaves milestones, and later pages count
// only as far as the next one.
const (
	milestoneSpacing = 512
	// A list's milestones take at most this much memory, which covers about five
	// million keys. Pages beyond the last one count to the end.
	milestoneBytes = 512 << 10
	// rememberedLists is how many lists can be under way before one is forgotten.
	rememberedLists = 16
)

// A listID names an unchanging sequence of keys. A restored cluster uses
// revisions over again, but under a new ID.
type listID struct {
	cluster  uint64
	revision int64
	end      string // empty means no end
}

// A milestone says how many keys of a list are at or after one of them.
type milestone struct {
	key  []byte
	left int64
}

type list struct {
	id         listID
	milestones []milestone // in key order; never changed
}

// listMemory holds the milestones of recent lists, most recently used first.
type listMemory struct {
	mu    sync.Mutex
	lists []list
}

func (m *listMemory) recall(id listID) []milestone {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.lists, func(l list) bool { return l.id == id })
	if i < 0 {
		return nil
	}
	found := m.lists[i]
	m.lists = slices.Insert(slices.Delete(m.lists, i, i+1), 0, found)
	return found.milestones
}

func (m *listMemory) remember(l list) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lists = slices.Insert(m.lists[:min(len(m.lists), rememberedLists-1)], 0, l)
}

// count counts the keys of a span that existed at a revision.
func (q *query) count(rest schema.Span, revision int64) (int64, error) {
	if counter, ok := q.r.(backend.Counter); ok && revision == q.revision && !rest.Empty() {
		if _, hidden, err := NextMirrored(q.r); err != nil {
			return 0, err
		} else if !hidden {
			return q.countCheaply(counter, rest)
		}
	}
	if q.lists == nil {
		return q.countEach(rest, revision, nil)
	}
	cluster, err := ClusterID(q.r)
	if err != nil {
		return 0, err
	}
	id := listID{cluster, revision, string(rest.To)}
	known := q.lists.recall(id)
	if known == nil {
		return q.countAndRemember(id, rest)
	}
	next := milestone{key: rest.To}
	if i := sort.Search(len(known), func(i int) bool { return bytes.Compare(known[i].key, rest.From) >= 0 }); i < len(known) {
		next = known[i]
	}
	before, err := q.countEach(schema.Span{From: rest.From, To: next.key}, revision, nil)
	return before + next.left, err
}

func (q *query) countAndRemember(id listID, rest schema.Span) (int64, error) {
	var milestones []milestone
	room := milestoneBytes - len(id.end)
	total, err := q.countEach(rest, id.revision, func(key []byte, before int64) {
		if room -= len(key); room >= 0 {
			milestones = append(milestones, milestone{bytes.Clone(key), -before})
		}
	})
	if err == nil && len(milestones) > 0 {
		for i := range milestones {
			milestones[i].left += total
		}
		q.lists.remember(list{id, milestones})
	}
	return total, err
}

// countEach visits the keys to count them. At each milestone it calls passing, if there is one,
// with the number of keys before it.
func (q *query) countEach(s schema.Span, revision int64, passing func(key []byte, before int64)) (count int64, err error) {
	err = q.eachLive(s, revision, func(v *version) (bool, error) {
		if passing != nil && count > 0 && count%milestoneSpacing == 0 {
			passing(v.key, count)
		}
		count++
		return true, nil
	})
	return count, err
}
