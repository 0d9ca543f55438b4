package state

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
)

// A coverage counts the spans that cover each of a fixed set of keys. Every method takes logarithmic time.
type coverage struct {
	keys [][]byte // sorted
	// rises is a Fenwick tree of how far each key's count is above that of the key before.
	rises []int32
}

// newCoverage takes over keys.
func newCoverage(keys [][]byte) *coverage {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	return &coverage{keys, make([]int32, len(keys)+1)}
}

// place returns how many of the keys come before key.
func (c *coverage) place(key []byte) int {
	i, _ := slices.BinarySearchFunc(c.keys, key, bytes.Compare)
	return i
}

func (c *coverage) addFrom(place int, times int32) {
	for i := place + 1; i < len(c.rises); i += i & -i {
		c.rises[i] += times
	}
}

func (c *coverage) addSpan(s schema.Span, times int32) {
	if s.Empty() {
		return
	}
	if c.addFrom(c.place(s.From), times); s.To != nil {
		c.addFrom(c.place(s.To), -times)
	}
}

// addKey is for one of the keys.
func (c *coverage) addKey(key []byte, times int32) {
	place := c.place(key)
	c.addFrom(place, times)
	c.addFrom(place+1, -times)
}

// addAfter covers the keys that come after any key.
func (c *coverage) addAfter(key []byte, times int32) {
	place, found := slices.BinarySearchFunc(c.keys, key, bytes.Compare)
	if found {
		place++
	}
	c.addFrom(place, times)
}

// count is for one of the keys.
func (c *coverage) count(key []byte) (count int32) {
	for i := c.place(key) + 1; i > 0; i -= i & -i {
		count += c.rises[i]
	}
	return count
}

// claim adds a write of one of the keys, and reports whether it is the only one.
func (c *coverage) claim(key []byte) bool {
	c.addKey(key, 1)
	return c.count(key) == 1
}
