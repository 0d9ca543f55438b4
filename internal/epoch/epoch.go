// Package epoch describes a replica's history, and compares two histories.
//
// Raft names an entry by its index and term, and counts on voters to remember their
// terms. Voters whose disks were rolled back do not, so they can commit other entries
// under the same names. Each leader therefore opens an epoch with a random ID. Two logs
// that have one index in one epoch are the same up to that index, unless the leader itself was
// rolled back with its memory. A digest of the entries shows that.
//
// The package is pure: it reads no disk, clock or socket.
package epoch

import (
	"math"
	"slices"
	"sort"
)

// Kept is how many epochs a storage file remembers.
const Kept = 1024

// An Epoch is the run of entries that one leader has appended.
type Epoch struct {
	// First is the index of its first entry. The oldest epoch of a history may have begun earlier.
	First uint64
	Term  uint64
	// ID is zero before cluster version 4, when the term has a random part instead.
	ID uint64
	// Opened is the leader's wall clock in Unix milliseconds, or zero. It ranks no histories.
	Opened int64
}

// Is reports whether both are the same epoch.
func (e Epoch) Is(other Epoch) bool { return e.Term == other.Term && e.ID == other.ID }

// A History says which entries a replica has. The zero value is that of a blank disk.
// Its methods never change the epochs in place, so copies may share them.
type History struct {
	// Epochs are in order, and each lasts until the next. The oldest may have been forgotten.
	Epochs []Epoch
	// Committed is the last index that is known to be committed, and Last is the log's last.
	Committed, Last uint64
	// Digests exist from cluster version 4. A replica knows its own as far back as its log goes, and tells a peer only the last.
	Digests Digests
}

// Entry returns the history of which only one committed entry is known.
func Entry(index, term, id uint64) History {
	if index == 0 {
		return History{}
	}
	return History{Epochs: []Epoch{{First: index, Term: term, ID: id}}, Committed: index, Last: index}
}

// begunBy counts the epochs that begin at or before index.
func (h History) begunBy(index uint64) int {
	return sort.Search(len(h.Epochs), func(i int) bool { return h.Epochs[i].First > index })
}

// At returns the epoch of the entry at index, or the zero Epoch if that is not known.
func (h History) At(index uint64) Epoch {
	if n := h.begunBy(index); n > 0 && index <= h.Last {
		return h.Epochs[n-1]
	}
	return Epoch{}
}

// Newest returns the epoch of the last entry.
func (h History) Newest() Epoch { return h.At(h.Last) }

// Since leaves out the terms that ended before index.
func (h History) Since(index uint64) History {
	from := max(h.begunBy(index)-1, 0)
	for from > 0 && h.Epochs[from-1].Term == h.Epochs[from].Term {
		from--
	}
	h.Epochs = h.Epochs[from:]
	return h
}

// Recent leaves out all but the last few committed epochs. That is enough for a replica that is not far behind to compare with.
func (h History) Recent() History {
	const few = 4
	if n := h.begunBy(h.Committed); n > few {
		return h.Since(h.Epochs[n-few].First)
	}
	return h
}

// Through leaves out the entries after index.
func (h History) Through(index uint64) History {
	return History{Epochs: h.Epochs[:h.begunBy(index)], Committed: min(h.Committed, index), Last: min(h.Last, index), Digests: h.Digests.Through(index)}
}

// DigestedAt leaves out every digest but the one at index. A peer can compare that once its own log has the index.
func (h History) DigestedAt(index uint64) History {
	h.Digests = h.Digests.Only(index)
	return h
}

// Undigested leaves out the digests. Only the longer of two logs can compare those, so they are no use where both must agree.
func (h History) Undigested() History {
	h.Digests = Digests{}
	return h
}

// Open returns the history whose last entry is e's first, in place of any entries from there on.
func (h History) Open(e Epoch) History {
	h = h.Through(e.First - 1)
	h.Epochs, h.Last = append(slices.Clip(h.Epochs), e), e.First
	return h
}

// Leading returns a leader's history as its followers must take it: every entry stands, and the last epoch has no end yet.
func (h History) Leading() History {
	h.Committed, h.Last = math.MaxUint64, math.MaxUint64
	return h
}
