package raftnode

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// roster is the membership as of one index.
type roster struct {
	members []state.Member
	index   uint64
}

// peers is what this node has heard from the others.
type peers struct {
	membership atomic.Pointer[roster]
	ownHash    atomic.Pointer[StateHash]

	mu      sync.Mutex
	reports map[uint64]heardReport
	boots   map[uint64]uint64 // from each peer's last greeting
}

type heardReport struct {
	report
	at time.Time
	// needsSince is when the peer's present need for the log was first heard.
	needsSince time.Time
}

// holds reports whether the log is held for the peer. For one that has gone silent it is,
// for as long as its transfer could go on, since one lapse wastes the whole file.
func (r heardReport) holds(now time.Time) bool {
	return r.NeedsLogAfter != 0 && now.Sub(r.at) <= snapshot.Lifetime(r.at.Sub(r.needsSince))+holdSlack
}

func newPeers() *peers {
	p := &peers{reports: map[uint64]heardReport{}, boots: map[uint64]uint64{}}
	p.ownHash.Store(new(StateHash))
	return p
}

func (p *peers) record(from uint64, r report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	heard := heardReport{report: r, at: now, needsSince: now}
	if last := p.reports[from]; last.holds(now) {
		heard.needsSince = last.needsSince
	}
	p.reports[from] = heard
}

// restarted takes a peer's greeting, and reports whether its last came from another run.
func (p *peers) restarted(from uint64, hello greeting) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, met := p.boots[from]
	p.boots[from] = hello.Boot
	return met && last != hello.Boot
}

// sumOfBoots stands for the runs of these peers that have last greeted.
func (p *peers) sumOfBoots(ids []uint64) (sum uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		sum += p.boots[id]
	}
	return sum
}

// allWaitForGood reports whether each of the voters, but for self, last said that its wait is not timed.
func (p *peers) allWaitForGood(voters []uint64, self uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(voters, func(id uint64) bool {
		r, heard := p.reports[id]
		return id != self && (!heard || r.TimedWait)
	})
}

// forget drops a former member.
func (p *peers) forget(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.reports, id)
	delete(p.boots, id)
}

// recent returns the reports heard within the last age.
func (p *peers) recent(age time.Duration) map[uint64]heardReport {
	p.mu.Lock()
	defer p.mu.Unlock()
	recent := maps.Clone(p.reports)
	maps.DeleteFunc(recent, func(_ uint64, r heardReport) bool { return time.Since(r.at) > age })
	return recent
}

// hold returns the index past which trimming would cost a peer another file.
func (p *peers) hold() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	hold, now := uint64(store.NoHold), time.Now()
	for _, r := range p.reports {
		if r.holds(now) {
			hold = min(hold, r.NeedsLogAfter)
		}
	}
	return hold
}

// awaited returns how far each peer's log had got, if it is here or may soon be back.
func (p *peers) awaited() (indexes []uint64) {
	for _, r := range p.recent(shortAbsence) {
		indexes = append(indexes, r.Committed.Index)
	}
	return indexes
}

// justHeard reports whether a peer has sent a raft message within the last few heartbeats.
func (n *Node) justHeard(id uint64) bool {
	return id == n.id || time.Since(n.lastHeard[id]) < 3*n.HeartbeatInterval
}

func hasMajority(voters []uint64, counts func(id uint64) bool) bool {
	count := 0
	for _, id := range voters {
		if counts(id) {
			count++
		}
	}
	return count > len(voters)/2
}
