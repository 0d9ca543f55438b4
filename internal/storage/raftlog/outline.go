package raftlog

import (
	"github.com/swapline/swapline/internal/epoch"
)

// Position names an entry.
type Position struct{ Index, Term uint64 }

// An Outline says which entries a log has.
type Outline struct {
	// Committed is the last entry that is known to be committed.
	Committed Position
	// Ends has the last entry of each term after that, in order.
	Ends []Position `json:",omitempty"`
	// TermBoundaries are committed entries that end or begin a term, as far as they are known.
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

// TermBoundaries returns the committed entries that end or begin a term, in the last unbroken
// run of a closed log. It changes nothing.
func TermBoundaries(dir string) (found []Position, err error) {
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
