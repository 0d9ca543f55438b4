package btree

// A lookup in a large file is mostly waiting for memory: each step of a search misses
// the processor's caches, and the next step depends on it. Loads that do not depend
// on each other wait together, so a lookup first touches what it is about to search.

const (
	cacheLine = 64
	// prefetchLimit is about where touching all of a page costs as much as searching it.
	prefetchLimit = 5 << 10
)

// prefetch touches the start of data. The result only keeps the loads from being dropped.
//
//go:noinline
func prefetch(data []byte) (sum byte) {
	data = data[:min(len(data), prefetchLimit)]
	for i := 0; i < len(data); i += cacheLine {
		sum += data[i]
	}
	return sum
}

// prefetch touches all of a small page, and of a large one the entries that a search tries first.
//
//go:noinline
func (p *page) prefetch() (sum byte) {
	if len(p.body) <= prefetchLimit || p.count == 0 {
		return prefetch(p.offsets) + prefetch(p.body)
	}
	const parts = 32
	sum = prefetch(p.offsets)
	for i := 1; i < parts; i++ {
		sum += p.body[min(p.offset(p.count*i/parts), len(p.body)-1)]
	}
	return sum
}
