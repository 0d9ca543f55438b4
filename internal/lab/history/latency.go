package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// ReadLimit is how long a running replica may take to answer or refuse a read of one key.
const ReadLimit = 500 * time.Millisecond

// periods is a set of moments. Seal it before asking.
type periods []period

type period struct{ from, to time.Duration }

func (p periods) seal() periods {
	slices.SortFunc(p, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	var merged periods
	for _, next := range p {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].to {
			merged[last].to = max(merged[last].to, next.to)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// outside returns how much of a request's time falls outside the set.
func (p periods) outside(r *Record) time.Duration {
	left := r.Return - r.Call
	for _, q := range p[sort.Search(len(p), func(i int) bool { return p[i].to > r.Call }):] {
		if q.from >= r.Return {
			break
		}
		left -= min(q.to, r.Return) - max(q.from, r.Call)
	}
	return left
}

// absences says when a node cannot be blamed for a delay.
type absences struct {
	excused periods // it was stopped on purpose or starved, or the recorder was not running
	silent  periods // the same, or it answered no ping
}

func (c *checker) absencesOf(node int) *absences {
	var excused, silent periods
	for _, r := range c.Records {
		switch {
		case slices.Contains(r.Down, node), r.Silent && r.Node == Recorder, r.Starved && r.Node == node:
			excused = append(excused, period{r.Call, r.Return})
		case r.Silent && r.Node == node:
			silent = append(silent, period{r.Call, r.Return})
		}
	}
	return &absences{silent: append(silent, excused...).seal(), excused: excused.seal()}
}

// checkLatency charges each one-key read for the time that its replica was
// answering pings. If every fault is on record, silence is charged too.
func (c *checker) checkLatency() {
	nodes := map[int]*absences{}
	for _, r := range c.Records {
		if r.Txn == nil || r.Node >= FirstRoamer { // which waits out what a replica would refuse
			continue
		}
		if op, isRead := r.Txn.read(); !isRead || op.End != "" {
			continue
		}
		if nodes[r.Node] == nil {
			nodes[r.Node] = c.absencesOf(r.Node)
		}
		awake, running := nodes[r.Node].silent.outside(r), nodes[r.Node].excused.outside(r)
		c.SlowestRead = max(c.SlowestRead, awake)
		switch {
		case awake > ReadLimit:
			c.fail(PromptReads, r, "it waited %v on a replica that answered pings", awake)
		case running > ReadLimit && c.AllFaults:
			c.fail(NoFreeze, r, "it waited %v on a replica that was slow to answer pings too", running)
		case running > ReadLimit:
			c.Counts[SilentReads]++
		}
	}
}
