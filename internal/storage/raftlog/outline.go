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

// A Run is a stretch of a log with no gap.
type Run struct {
	// After is the entry that it follows, which need not be committed.
	After Position
	// Last is its last index, and Committed the last that the log knows to be committed.
	Last, Committed uint64
	// TermBoundaries are its committed entries that end or begin a term.
	TermBoundaries []Position
}

// LastRun describes the last run of a closed log, which is all of a sound one. It changes nothing.
func LastRun(dir string) (Run, error) {
	c := newChain(0, 0)
	defer c.close()
	err := c.scanAll(dir, func(s *segment, f *frame) {
		if !c.holds(f.prev) {
			c.start, c.last, c.terms, c.spans = f.prev, f.prev.index, terms{f.prev}, nil
		}
		c.add(s, f)
	})
	run := Run{After: Position{c.start.index, c.start.term}, Last: c.last, Committed: min(c.commit, c.last)}
	for i, first := range c.terms[1:] {
		if first.index <= c.commit {
			ended, begun := Position{first.index - 1, c.terms[i].term}, Position{first.index, first.term}
			run.TermBoundaries = append(run.TermBoundaries, ended, begun)
		}
	}
	return run, err
}
