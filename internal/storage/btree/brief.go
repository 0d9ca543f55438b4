package btree

// Heartbeats die within seconds, and most other records live for minutes or days. In one extent, the first
// leave holes that only copying the others gets back. So records that are likely to die soon have a heap of
// their own, whose extents empty by themselves. Each file draws the line for itself,
// and a wrong guess costs only copying. See journal/decisions/storage/brief-records.md.

const (
	// A record is brief if it is to live for fewer revisions than this share of the file's live records.
	briefShare = 1.0 / 3
	// leastSorted bytes of records are worth two heaps. A lighter load has little to copy, and would get
	// many small extents and two places to look for each record.
	leastSorted = 2 * usualExtent
)

// briefLife returns the number of revisions under which a life is brief, or zero if the records are to stay together.
func (f *File) briefLife(records []Record) uint64 {
	size := 0
	for _, r := range records {
		size += len(r.Data)
	}
	if f.format == OldestFormat || size < leastSorted && !f.heavy {
		return 0
	}
	var live uint64
	for e := range extentsOf(f.pool(recordHeap)) {
		live += uint64(e.LiveCount)
	}
	return uint64(briefShare * float64(live))
}

// heap returns the one that a new record goes to.
func (r *Record) heap(briefLife uint64) int {
	if r.Life != 0 && r.Life < briefLife {
		return briefHeap
	}
	return recordHeap
}
