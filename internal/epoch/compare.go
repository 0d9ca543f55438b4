package epoch

import (
	"cmp"
	"errors"
	"slices"
)

// ErrForked is matched by the error that ends a replica whose cluster has gone on with another history.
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

// Elder reports whether a is known to have been there before b forked from it, so that b
// began on a disk that was rolled back. It never holds both ways, whatever the clocks said.
func Elder(a, b History) bool {
	at := ForkPoint(a, b)
	ours, theirs := a.At(at), b.At(at)
	if ours.First != theirs.First { // one of them cut short an epoch in which the other went on
		return ours.First < theirs.First && ours.ID != 0
	}
	// A clock that had gone back since the last common epoch shows nothing.
	return ours.Opened != 0 && a.At(ours.First-1).Opened <= ours.Opened && ours.Opened < theirs.Opened
}

// LostIn takes two forked histories, of which the other is all committed. If that shows own to have lost entries, it returns
// where the last epoch that they share began, which is the same whichever replica shows it. Otherwise it returns zero.
func LostIn(own, other History) uint64 {
	if shared := slices.IndexFunc(own.Epochs, other.Newest().Is); shared >= 0 && other.Newest().ID != 0 {
		return own.Epochs[shared].First
	}
	if Elder(other, own) {
		return own.At(ForkPoint(own, other) - 1).First
	}
	return 0
}

// OverruledIn is LostIn where own went on in the shared epoch, yet had its next leader after the other's.
// Its further entries may be a failed leader's last, which the other overruled, and which a revert has brought back.
// Before version 4 no clock orders two leaders, so a fork from then counts unless own went on, or the other is still that old.
func OverruledIn(own, other History) uint64 {
	at := ForkPoint(own, other)
	shared, theirs, next := own.At(at), other.At(at), own.begunBy(at)
	if shared.First < at && theirs.ID != 0 && next < len(own.Epochs) && theirs.Opened < own.Epochs[next].Opened {
		return shared.First
	}
	if at != 0 && theirs.ID == 0 && shared.First == at && len(other.Digests.Sums) > 0 {
		return own.At(at - 1).First
	}
	return 0
}

// Rank is [Compare]. Where the two histories are too far apart to show a fork, as those
// from before the fourth version often are, it goes by raft's rule: no entry of an earlier term commits after a later one.
func Rank(own, other History) Relation {
	is := Compare(own, other)
	if is == Unknown && other.Newest().Term < own.At(own.Committed).Term {
		return Behind
	}
	return is
}
