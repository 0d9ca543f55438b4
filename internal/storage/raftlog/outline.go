package raftlog

import (
	"cmp"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
)

// Position names an entry.
type Position struct{ Index, Term uint64 }

// Compare orders the ends of logs as raft does, the most advanced last.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Contradicts reports whether no log can have both entries. Terms never fall along one.
func (p Position) Contradicts(other Position) bool {
	return p.Index <= other.Index && p.Term > other.Term || p.Index >= other.Index && p.Term < other.Term
}

// An Outline says which entries a log has, so that two of one cluster can be compared.
type Outline struct {
	// Committed is the last entry that is known to be committed.
	Committed Position
	// Ends has the last entry of each term after that, in order.
	Ends []Position `json:",omitempty"`
	// Landmarks are committed entries that end or begin a term, as far as they are known.
	Landmarks []Position    `json:",omitempty"`
	History   epoch.History `json:",omitzero"`
}

// Survey outlines what [Salvage] would yield after a committed entry.
func Survey(dir string, after Position) (Outline, error) {
	c := newChain(after.Index, after.Term)
	defer c.close()
	err := c.scanAll(dir, c.add)
	committed := max(min(c.commit, c.last), after.Index)
	o := Outline{Committed: Position{committed, c.terms.at(committed)}}
	for i, first := range c.terms {
		end := Position{c.last, first.term}
		if i+1 < len(c.terms) {
			end.Index = c.terms[i+1].index - 1
		}
		if end.Index > committed {
			o.Ends = append(o.Ends, end)
		}
	}
	return o, err
}

// Landmarks returns the committed entries that end or begin a term, in the last unbroken
// run of a closed log. It changes nothing.
func Landmarks(dir string) (found []Position, err error) {
	c := newChain(0, 0)
	defer c.close()
	err = c.scanAll(dir, func(s *segment, f *frame) {
		if !c.holds(f.prev) {
			c.start, c.last, c.terms, c.spans = f.prev, f.prev.index, terms{f.prev}, nil
		}
		c.add(s, f)
	})
	for i, first := range c.terms[1:] {
		if first.index <= c.commit {
			found = append(found, Position{first.index - 1, c.terms[i].term}, Position{first.index, first.term})
		}
	}
	return found, err
}

// Last returns the log's last entry.
func (o Outline) Last() Position {
	if len(o.Ends) == 0 {
		return o.Committed
	}
	return o.Ends[len(o.Ends)-1]
}

// ForksFrom reports whether the two logs are known to have committed different entries, as after a rollback.
func (o Outline) ForksFrom(other Outline) bool {
	theirs := append(slices.Clone(other.Landmarks), other.Committed)
	contradicted := func(p Position) bool { return slices.ContainsFunc(theirs, p.Contradicts) }
	return epoch.Compare(o.History, other.History) == epoch.Forked || contradicted(o.Committed) || slices.ContainsFunc(o.Landmarks, contradicted)
}

// Covers reports whether the log has every entry of the other that may have been
// committed. A later last term shows that only among a majority of the logs: the
// leader of that term may have been followed by nobody.
func (o Outline) Covers(other Outline) bool {
	last := other.Last()
	holdsLast := func(end Position) bool { return end.Term == last.Term && end.Index >= last.Index }
	// What differs from a committed entry, or follows it with an earlier term, can never commit.
	return last.Index <= o.Committed.Index || last.Term < o.Committed.Term || slices.ContainsFunc(o.Ends, holdsLast)
}
