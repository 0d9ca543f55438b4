package history

import (
	"cmp"
	"slices"
)

// checker holds what the checks share.
type checker struct {
	*History
	*Report
	model *model
	// seen is the highest revision that any client had been told of, over time.
	seen highWater
	// shown is the same for each replica's own clients.
	shown map[int]highWater
	// floorAsked and floorAcked bound the compaction floor over time.
	floorAsked, floorAcked highWater
	// leaseEnds maps a lease to the revision that deleted its keys.
	leaseEnds map[int64]int64
}

// Check judges a history. It takes time roughly proportional to the history's length.
func Check(h *History) *Report {
	c := &checker{History: h, Report: NewReport(), leaseEnds: map[int64]int64{}}
	c.model = c.readWitness()
	c.traceTime()
	c.tracePresent()
	c.checkWrites()
	c.checkFates()
	c.checkRoamers()
	c.checkReplies()
	c.checkRealTime()
	c.checkNeverBack()
	c.checkRights()
	c.checkPastReads()
	c.checkBallast()
	c.checkLatency()
	c.checkWatches()
	c.checkLeases()
	c.checkQuotas()
	c.checkUsage()
	c.checkCopies()
	c.checkAppliedIndex()
	c.checkHashes()
	c.checkRecovery()
	return c.Report
}

// readWitness builds the model from the witness's events. The witness is also
// checked as a watch, which catches the repeats that are left out here.
func (c *checker) readWitness() *model {
	var log []KV
	var horizon int64
	witness := map[int64]bool{}
	for _, r := range c.Records {
		w := r.Watch
		if w != nil && w.Created != nil {
			witness[w.ID] = w.Created.Witness
		}
		if w == nil || !witness[w.ID] {
			continue
		}
		if w.Compacted > 0 {
			c.fail(Complete, r, "the witness lost its place to a compaction")
			break
		}
		before := horizon
		for _, e := range w.Events {
			if e.Mod > before && e.Mod >= horizon {
				log, horizon = append(log, e.KV), e.Mod
			}
		}
	}
	if len(log) == 0 {
		c.fail(Complete, nil, "the witness saw no write")
	}
	return newModel(log, horizon)
}

// beyondWitness reports, as a fault of the history, a revision that the model does not reach.
func (c *checker) beyondWitness(r *Record, revision int64) bool {
	if revision <= c.model.horizon {
		return false
	}
	c.fail(Complete, r, "the witness stopped at revision %d", c.model.horizon)
	return true
}

// checkReplies compares every answer with the model at the revision that it names.
func (c *checker) checkReplies() {
	for _, r := range c.Records {
		if r.Txn == nil {
			continue
		}
		_, isRead := r.Txn.read()
		if isRead && r.Outcome != OK {
			c.Counts[Refusals]++
		}
		if r.Outcome != OK || c.beyondWitness(r, r.Revision) {
			continue
		}
		if r.Txn.Anonymous {
			c.fail(Guarded, r, "it was answered")
		}
		if r.Txn.OnlyCompares() {
			c.Counts[Compares]++
		}
		base := r.Revision
		if r.Txn.wrote() {
			base--
		} else {
			c.Counts[Reads]++
		}
		if want := c.model.run(r.Txn, base); want.failed != r.Txn.Failed || !sameResults(want.results, r.Txn.Results) {
			c.fail(OneState, r, "the model gives failed=%v %+v", want.failed, want.results)
		}
	}
}

// checkAppliedIndex requires the revision to be one rising function of the
// applied index, on all replicas. An install that leaves the index of one state
// on the contents of another breaks that.
func (c *checker) checkAppliedIndex() {
	var samples []*Record
	for _, r := range c.Records {
		if r.Applied > 0 && r.Revision > 0 {
			samples = append(samples, r)
		}
	}
	slices.SortFunc(samples, func(a, b *Record) int { return cmp.Compare(a.Applied, b.Applied) })
	for i := 1; i < len(samples); i++ {
		a, b := samples[i-1], samples[i]
		if b.Revision < a.Revision || (a.Applied == b.Applied && a.Revision != b.Revision) {
			c.fail(AppliedIndex, b, "node %d had revision %d at index %d", a.Node, a.Revision, a.Applied)
		}
	}
}

// checkHashes requires all hashes of the same state to be equal.
func (c *checker) checkHashes() {
	first := map[Hash]*Record{}
	for _, r := range c.Records {
		if r.Hash == nil || r.Outcome != OK {
			continue
		}
		state := *r.Hash
		state.Sum = 0
		other := first[state]
		if other == nil {
			first[state] = r
			continue
		}
		c.Counts[HashesCompared]++
		if other.Hash.Sum != r.Hash.Sum {
			c.fail(Converges, r, "node %d hashed the same state to %d", other.Node, other.Hash.Sum)
		}
	}
}

// checkRecovery counts the faults and installs, and reports what did not recover.
func (c *checker) checkRecovery() {
	for _, r := range c.Records {
		if r.Fault != nil {
			c.Faults[r.Fault.Name]++
		}
		c.Counts[Installs] += r.Installs
		if r.Stuck != "" {
			c.fail(Recovers, r, "%s", r.Stuck)
		}
	}
}
