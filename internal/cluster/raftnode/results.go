package raftnode

import (
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/state"
)

// A proposal is entries that this node has appended together, and their results.
type proposal struct {
	term, first uint64
	made        time.Time
	// next is the first that has not been handed to the applier. It is used inside drive.
	next     uint64
	complete chan struct{}

	mu        sync.Mutex
	results   []state.Result
	missing   int
	abandoned bool
}

func newProposal(term, first uint64, entries int) *proposal {
	return &proposal{made: time.Now(), term: term, first: first, next: first, results: make([]state.Result, entries), complete: make(chan struct{}), missing: entries}
}

func (p *proposal) end() uint64 { return p.first + uint64(len(p.results)) }

func (p *proposal) applied(result state.Result) { p.set(result.Index, result) }

func (p *proposal) set(index uint64, result state.Result) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.abandoned {
		result.Discard()
		return
	}
	p.results[index-p.first] = result
	if p.missing--; p.missing == 0 {
		close(p.complete)
	}
}

// fail ends the entries before an index that have not been handed over.
func (p *proposal) fail(before uint64, err error) {
	for ; p.next < min(before, p.end()); p.next++ {
		p.set(p.next, state.Result{Err: err})
	}
}

// abandon discards the results, those to come too, since each may pin a view.
func (p *proposal) abandon() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.abandoned = true
	for i := range p.results {
		p.results[i].Discard()
	}
}

// proposals are those that wait for their commit. Two may have the same index, since
// an entry that was overwritten here may survive on a peer, and win yet.
type proposals []*proposal

// match has the applier report each proposal in a run of committed entries, and refuses those that the run shuts out.
func (all *proposals) match(run []apply.Entry, speed *commitSpeed) {
	first, last := run[0].Index, run[len(run)-1]
	*all = slices.DeleteFunc(*all, func(p *proposal) bool {
		if p.next <= last.Index {
			speed.note(time.Since(p.made))
			p.fail(first, errUnknown)
			for done := p.applied; p.next < p.end() && p.next <= last.Index; p.next++ {
				// Another leader's entry may have taken the index, or raft may have blanked a second change of members.
				if e := &run[p.next-first]; e.Term == p.term && len(e.Command) > 0 {
					e.Done = done
				} else {
					p.set(p.next, state.Result{Err: ErrNotLeader})
				}
			}
		}
		if p.term < last.Term { // terms never fall along a log
			p.fail(p.end(), ErrNotLeader)
		}
		return p.next == p.end()
	})
}

// skip ends all of them, as a file with this history replaces the log. Terms never fall along
// a log, so an entry is refused for certain if the file has a later term at its index or before.
func (all *proposals) skip(file epoch.History) {
	for _, p := range *all {
		for p.next < p.end() && file.At(min(p.next, file.Committed)).Term <= p.term {
			p.fail(p.next+1, errUnknown)
		}
		p.fail(p.end(), ErrNotLeader)
	}
	*all = nil
}

// abandon gives up on all of them.
func (all *proposals) abandon() {
	for _, p := range *all {
		p.fail(p.end(), errUnknown)
	}
	*all = nil
}

// entries counts those that are not yet committed.
func (all *proposals) entries() (count int) {
	for _, p := range *all {
		count += int(p.end() - p.next)
	}
	return count
}
