package epoch

import (
	"cmp"
	"errors"
	"slices"
)

// ErrForked is matched by the error that refuses a file of another history, or ends a replica whose history was
// given up.
var ErrForked = errors.New("the cluster has another history")

// A Relation says what another history is to one's own.
type Relation int

const (
	// Unknown means that one history's commits end before the oldest epoch that the other remembers.
	Unknown Relation = iota
	// Equal means that both have the same entries.
	Equal
	// Behind means that one's own history has every entry of the other that may have been committed.
	Behind
	// Ahead is the reverse of Behind.
	Ahead
	// Contending means that the logs end differently, as after any failed leader, and either end may have been committed.
	Contending
	// Forked means that no run of raft gives both: some voter's disk was rolled back or copied.
	Forked
)

func (r Relation) String() string {
	return [...]string{"unknown", "equal", "behind", "ahead", "contending", "forked"}[r]
}

// Conflict reports whether two replicas cannot be of one history. leads is the term that
// one's own replica leads, or zero. The other's history must have been read before one's own.
func Conflict(own History, leads uint64, other History) bool {
	// Only a leader that was reverted with its memory can meet a replica that has more of its term.
	return Compare(own, other) == Forked || leads != 0 && other.Newest().Term == leads && other.Last > own.Last
}

// Compare says what the other history is to one's own.
func Compare(own, other History) Relation {
	if own.Last == 0 || other.Last == 0 {
		return byLength(own, other)
	}
	if len(own.Epochs) == 0 || len(other.Epochs) == 0 {
		return Unknown
	}
	settled, within := min(own.Committed, other.Committed), forkedWithinEpoch(own, other)
	from := min(max(own.Epochs[0].First, other.Epochs[0].First), settled)
	own, other = own.Since(from), other.Since(from)
	switch at, end := firstDifference(own, other), min(own.Last, other.Last); {
	case reuseTerm(own, other), at != 0 && at <= settled, within:
		return Forked
	case at == 0 && own.nearest(end).Is(other.nearest(end)):
		return byLength(own, other)
	case at == 0, !own.nearest(settled).Is(other.nearest(settled)):
		return Unknown
	case own.overrules(other, at):
		return Behind
	case other.overrules(own, at):
		return Ahead
	}
	return Contending
}

func byLength(own, other History) Relation {
	return [...]Relation{Behind, Equal, Ahead}[1+cmp.Compare(other.Last, own.Last)]
}

// nearest returns the epoch at index, or the oldest if that one has been forgotten.
func (h History) nearest(index uint64) Epoch { return h.Epochs[max(h.begunBy(index)-1, 0)] }

// overrules reports whether a later leader has committed other entries in place of the loser's from index on.
func (h History) overrules(loser History, index uint64) bool {
	return index <= h.Committed && h.At(h.Committed).Term > loser.Newest().Term
}

// firstDifference returns the first index at which the two are known to have different entries, or zero.
func firstDifference(a, b History) (index uint64) {
	for _, pair := range [...][2]History{{a, b}, {b, a}} {
		for _, e := range pair[0].Through(pair[1].Last).Epochs {
			// Terms never fall along a log, so the oldest epoch bounds those that are forgotten.
			if theirs := pair[1].nearest(e.First); e.Term > theirs.Term || theirs.First <= e.First && !e.Is(theirs) {
				index = min(cmp.Or(index, e.First), e.First)
				break
			}
		}
	}
	return index
}

// reuseTerm reports whether the two have different leaders in one term. The founding of
// a restored cluster shares a term with the epoch before it, so one epoch in common is enough.
func reuseTerm(a, b History) bool {
	return slices.ContainsFunc(a.Epochs, func(e Epoch) bool {
		theirs := b.inTerm(e.Term)
		return len(theirs) > 0 && !slices.ContainsFunc(a.inTerm(e.Term), func(own Epoch) bool { return slices.ContainsFunc(theirs, own.Is) })
	})
}

func (h History) inTerm(term uint64) []Epoch {
	byTerm := func(e Epoch, term uint64) int { return cmp.Compare(e.Term, term) }
	from, _ := slices.BinarySearchFunc(h.Epochs, term, byTerm)
	to, _ := slices.BinarySearchFunc(h.Epochs[from:], term+1, byTerm)
	return h.Epochs[from : from+to]
}

// ForkPoint returns the first index at which two histories differ. It is zero if there is none, or that has been forgotten.
func ForkPoint(a, b History) uint64 {
	if len(a.Epochs) == 0 || len(b.Epochs) == 0 {
		return 0
	}
	if at := firstDifference(a, b); at > max(a.Epochs[0].First, b.Epochs[0].First) {
		return at
	}
	return 0
}

// Confirms reports whether a read index from a replica with the other history holds for one's own.
// A replica that is behind, and has yet to reach the index itself, may be about to go another way.
// One's own history is as of before the request.
func Confirms(own, other History, index uint64) bool {
	if len(own.Digests.Sums) > 0 && index < own.Committed { // only the third release, which has no digests, holds an index back
		return false
	}
	return Compare(own, other) != Forked && min(own.Committed, index) <= other.Committed
}
