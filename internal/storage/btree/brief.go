package btree

// Heartbeats die within seconds, and most other records live for minutes or days. In one extent, the first
// leave holes that only copying the others gets back. So records that are likely to die soon have a heap of
// their own, whose extents empty by themselves. The guess is that a record lives as long as the one that it
// replaces did. Each file guesses for itself, and a wrong guess costs only copying.

const (
	// A record is brief if the last one lasted for fewer revisions than this share of the file's live records.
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
	if f.format == OldestFormat || size < f.leastSorted {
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
	if r.Replaces != 0 && r.ID.Major-r.Replaces < briefLife {
		return briefHeap
	}
	return recordHeap
}
