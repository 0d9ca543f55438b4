package raftnode

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/snapshot"
	"github.com/swapline/swapline/internal/storage/store"
)

const (
	// A report goes out when something in it has changed, within these bounds.
	reportAtMostEvery  = 50 * time.Millisecond
	reportAtLeastEvery = time.Second
	// holdSlack covers the time from a peer's last report until it falls silent, and from its return until the next.
	holdSlack = 5 * reportAtLeastEvery
)

// report is what each member tells all the others, outside raft.
type report struct {
	// Counter is the log's, which only grows and is synced before it is told.
	Counter uint64
	Applied uint64
	// NeedsLogAfter, if not zero, asks peers not to trim past it.
	NeedsLogAfter uint64
	Fit           bool
	_             [17]byte // unused
	Late          health.Delays
	Vitals        health.Vitals
	Ballot        Ballot
	// Origin is that of the file as it is now, which may not be the one that was hashed.
	Origin uint64
	// Committed is the last entry that it knows to be committed, in Term.
	Committed position
	Term      uint64
	// Disputed is set while its state waits for an audit's verdict.
	Disputed bool
	// Cleared is the index of the last dispute that its state has come through.
	Cleared uint64
	// Last is the index at which its log ends, synced or not, and LastTerm that entry's term.
	Last, LastTerm uint64
	// Unproven is set until its disk is proven.
	Unproven bool
	Waiver   waiver
	// Epoch is the ID of the epoch of the entry Committed.
	Epoch uint64
	// CanElect is set while it hears a majority of the voters.
	CanElect bool
	// TimedWait is set if it would give a waiver by itself, after UnprovenWait.
	TimedWait bool
}

func (r report) frame() []byte {
	frame, _ := binary.Append([]byte{frameReport}, binary.BigEndian, r) // fixed-size fields cannot fail
	return frame
}

func decodeReport(data []byte) (r report, err error) {
	_, err = binary.Decode(slices.Concat(data, make([]byte, binary.Size(r))), binary.BigEndian, &r)
	return r, err
}

// roster is the membership as of one index.
type roster struct {
	members []state.Member
	index   uint64
}

// peers is what this node has heard from the others.
type peers struct {
	membership atomic.Pointer[roster]
	ballot     atomic.Pointer[Ballot]

	// sent is this node's last report. It is used inside drive.
	sent   report
	sentAt time.Time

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
	p.ballot.Store(new(Ballot))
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

func (n *Node) report() report {
	own, status := n.Health.Report(), n.raft.BasicStatus()
	return report{
		Counter: n.Store.Log.Counter(), Applied: n.Store.Applier.Applied(), NeedsLogAfter: n.transfer.needsLogAfter(),
		Fit: own.Fit && !n.Health.Leaving(), Late: own.Late, Vitals: own.Vitals, CanElect: n.Health.CanElect(),
		Ballot: *n.peers.ballot.Load(), Origin: n.Store.Origin(), Epoch: n.Store.History().At(status.GetCommit()).ID,
		Committed: n.positionOf(status.GetCommit()), Term: status.GetTerm(), Disputed: n.Store.Disputed(), Cleared: n.Store.Identity().Cleared,
		Last: n.Store.LastIndex(), LastTerm: n.standstill.ownTerm(), Unproven: !n.prover.proven.Load(), Waiver: n.standstill.waiver,
		TimedWait: n.UnprovenWait > 0,
	}
}

// announce sends a report if one is due. A new need for the log cannot wait, and nor can a new ballot.
func (n *Node) announce() {
	p := n.peers
	age := time.Since(p.sentAt)
	if age < reportAtMostEvery && (p.sent.NeedsLogAfter != 0 || n.transfer.needsLogAfter() == 0) && p.sent.Ballot == *p.ballot.Load() {
		return
	}
	if r := n.report(); r != p.sent || n.Health.PeerAdrift() || age > reportAtLeastEvery-n.HeartbeatInterval {
		p.sent, p.sentAt = r, time.Now()
		n.links.broadcast(r.frame())
	}
}

func (n *Node) hearReport(from uint64, r report) {
	n.peers.record(from, r)
	address, _ := n.links.address(from)
	address.Member = from
	n.Health.Hear(address, n.Network.RoundTrip(address), health.Report{
		Applied: r.Applied, Fit: r.Fit, Late: r.Late, Vitals: r.Vitals, CanElect: r.CanElect, Place: n.Health.PlaceOf(from),
	})
	n.prover.hear(from, r)
	n.learnCommit(from, r)
}

// justHeard reports whether a peer has sent a raft message within the last few heartbeats.
func (n *Node) justHeard(id uint64) bool {
	return id == n.id || time.Since(n.lastHeard[id]) < 3*n.HeartbeatInterval
}

// reviewHealth tells the judge what only raft knows.
func (n *Node) reviewHealth(status raft.BasicStatus) {
	inTouch := status.Lead != raft.None && n.justHeard(status.Lead)
	if status.RaftState == raft.StateLeader {
		inTouch = hasMajority(n.voters, n.justHeard)
	}
	// A member in dispute serves no better than one that is cut off: nobody asks it for help, and under its lead no lease ages.
	inTouch = inTouch && !n.Store.Disputed()
	n.Health.Review(health.Situation{
		InTouch: inTouch, Fetching: n.transfer.needsLogAfter() != 0, Self: n.id, Voters: n.voters,
		LeaderHeard: n.inlets.heardAt(status.Lead), MajorityHeard: n.inlets.majorityHeardAt(n.voters),
	})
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
