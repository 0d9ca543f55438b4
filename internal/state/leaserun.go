package state

import (
	"cmp"
	"encoding/binary"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// Fewer than leastRun leases are looked up one by one.
	leastRun = 16
	// entriesPerLookup entries of a scan cost about as much as one lookup.
	entriesPerLookup = 8
	// An entry counts once more for each usualEntryBytes, which bounds the memory of a run.
	usualEntryBytes = 256
)

// CompareLeaseIDs gives the order of leases in the file. An expiry that names them in that order is the cheapest.
func CompareLeaseIDs(a, b int64) int { return cmp.Compare(uint64(a), uint64(b)) }

// A leaseRun is what one scan of a bucket has found for the first leases of an expiry. The others need a lookup each.
// It stays true while they end in turn, since the end of one lease changes no entry of another.
type leaseRun struct {
	r       backend.Reader
	stamps  []LeaseStamp
	entries []leaseEntry
	// ends has, for each lease that the scan has passed, where its entries end.
	ends []int
}

type leaseEntry struct{ key, value []byte }

// scanRun reads for as long as the leases lie close together and have few entries. After an error it knows less, and the lookup reports that.
func scanRun(r backend.Reader, b backend.Bucket, stamps []LeaseStamp) *leaseRun {
	run := &leaseRun{r: r, stamps: stamps}
	ordered := min(1, len(stamps))
	for ordered < len(stamps) && CompareLeaseIDs(stamps[ordered-1].ID, stamps[ordered].ID) < 0 {
		ordered++
	}
	if ordered < leastRun {
		return run
	}
	run.entries, run.ends = make([]leaseEntry, 0, ordered), make([]int, 0, ordered)
	seen, whole := 0, true
	err := r.Scan(b, leaseKey(stamps[0].ID, nil), schema.PrefixEnd(leaseKey(stamps[ordered-1].ID, nil)), func(key, value []byte) bool {
		if seen += 1 + len(key)/usualEntryBytes; seen > entriesPerLookup*(len(run.ends)+leastRun) || len(key) < leaseIDBytes {
			whole = false
			return false
		}
		id := int64(binary.BigEndian.Uint64(key))
		for CompareLeaseIDs(stamps[len(run.ends)].ID, id) < 0 {
			run.ends = append(run.ends, len(run.entries))
		}
		if stamps[len(run.ends)].ID == id {
			run.entries = append(run.entries, leaseEntry{key, value})
		}
		return true
	})
	for err == nil && whole && len(run.ends) < ordered {
		run.ends = append(run.ends, len(run.entries))
	}
	return run
}

func (run *leaseRun) entriesOf(i int) (_ []leaseEntry, known bool) {
	switch {
	case i >= len(run.ends):
		return nil, false
	case i == 0:
		return run.entries[:run.ends[0]], true
	}
	return run.entries[run.ends[i-1]:run.ends[i]], true
}

// lease is findLease for stamp i, in a run of the bucket of leases.
func (run *leaseRun) lease(i int) (LeaseChange, error) {
	switch entries, known := run.entriesOf(i); {
	case !known:
		return findLease(run.r, run.stamps[i].ID)
	case len(entries) == 0:
		return LeaseChange{}, nil
	default:
		return decodeLease(entries[0].key, entries[0].value)
	}
}

// list is listOf for stamp i, in a run of the bucket of the leases' keys.
func (run *leaseRun) list(i int) keySource {
	if entries, known := run.entriesOf(i); known {
		return scannedKeys(entries)
	}
	return listOf(run.r, run.stamps[i].ID)
}

// A keySource has the keys of one lease.
type keySource interface {
	// eachFrom visits them in order, from a key on.
	eachFrom(from []byte, visit func(key []byte) (more bool, err error)) error
}

func (l keyList) eachFrom(from []byte, visit func(key []byte) (more bool, err error)) error {
	_, err := l.each(schema.Span{From: from}, visit)
	return err
}

type scannedKeys []leaseEntry

func (entries scannedKeys) eachFrom(from []byte, visit func(key []byte) (more bool, err error)) error {
	for _, entry := range entries {
		if key := entry.key[leaseIDBytes:]; string(key) >= string(from) {
			if more, err := visit(key); !more || err != nil {
				return err
			}
		}
	}
	return nil
}
