package btree

import "github.com/swapline/swapline/internal/memory"

// MostExpected is how many records Expect takes at once.
const MostExpected = lanes

// Expect brings into the processor's cache what finding some records will read. Each takes about eight
// misses, one after the other, and here those of different records overlap. It never reads the file.
func (s *Snapshot) Expect(ids []ID) {
	var all [MostExpected]struct {
		places poolPlaces
		extent *extent
		guess  int
		table  *block
	}
	pool, source := s.pool(recordHeap), s.source()
	for i, id := range ids {
		all[i].places = placesOf(pool, id)
		for heap, place := range all[i].places {
			if place >= 0 {
				memory.PrefetchWhole(pool[heap].extents[place])
			}
		}
	}
	for i, id := range ids {
		heap := all[i].places.likelier(pool, id)
		place := all[i].places[heap]
		if place < 0 {
			continue
		}
		all[i].extent, all[i].guess = pool[heap].extents[place], pool[heap].guess(place, id)
		set, _ := source.cache.set(source.tableKey(all[i].extent))
		memory.Prefetch(&set[0])
	}
	for i := range ids {
		if e := all[i].extent; e != nil {
			all[i].table = source.cache.guess(source.tableKey(e))
			memory.Prefetch(all[i].table)
			prefetchAround(e.dead, all[i].guess/8, 1)
		}
	}
	for i := range ids {
		if cached := all[i].table; cached != nil && cached.kind == tableBlock {
			table(cached.bytes()).prefetch(all[i].guess)
		}
	}
}

// prefetch asks for what a seek reads if about so many records come before the one that it wants.
func (t table) prefetch(guess int) {
	const usualEntries = 2 * restartEvery * 3 // bytes
	entries := t[tableHeaderSize+t.restarts()*restartSize:]
	prefetchAround(t, tableHeaderSize+guess/restartEvery*restartSize, 2*restartSize)
	prefetchAround(entries, len(entries)*guess/t.count(), usualEntries)
}

func prefetchAround(b []byte, middle, reach int) {
	end := min(middle+reach, len(b))
	memory.PrefetchBytes(b[min(max(middle-reach, 0), end):end])
}
