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
	// Begins is set if the log is known to have had no entry before it, as after a Reset.
	Begins bool
	// Last is its last index, and Committed the last that the log knows to be committed.
	Last, Committed uint64
	// TermBoundaries are its committed entries that end or begin a term.
	TermBoundaries []Position
}

// Runs describes a closed log since its last Reset. A sound one has one run. It changes nothing.
func Runs(dir string) (runs []Run, err error) {
	c, begins := newChain(0, 0), true
	defer c.close()
	err = c.scanAll(dir, func(s *segment, f *frame) {
		if reset := f.flags&flagReset != 0; reset || !c.holds(f.prev) {
			if reset {
				runs = nil
			} else if c.last > 0 {
				runs = append(runs, c.run(begins))
			}
			c.start, c.last, c.terms, c.spans, begins = f.prev, f.prev.index, terms{f.prev}, nil, reset
		}
		c.add(s, f)
	})
	return append(runs, c.run(begins)), err
}

func (c *chain) run(begins bool) Run {
	run := Run{After: Position{c.start.index, c.start.term}, Begins: begins, Last: c.last}
	run.Committed = min(c.commit, c.last)
	for i, first := range c.terms[1:] {
		if first.index <= c.commit {
			ended, begun := Position{first.index - 1, c.terms[i].term}, Position{first.index, first.term}
			run.TermBoundaries = append(run.TermBoundaries, ended, begun)
		}
	}
	return run
}
