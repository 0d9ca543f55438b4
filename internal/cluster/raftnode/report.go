package raftnode

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/health"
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
	Ballot        StateHash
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
	// Cold is set while its file is not in memory.
	Cold bool
	// Unanswered is how many heartbeats it has sent as the leader since it last heard most voters.
	Unanswered uint32
	// BlockedTerm, if not zero, is the term whose leader takes no calls from it.
	BlockedTerm uint64
	// PriorityWaived is set while its priority is not to bring it the lead.
	PriorityWaived bool
	Unheard        health.VoterSet
	// WaitsForAll is set by every build after release 5, which goes on with four unproven voters of five.
	WaitsForAll bool
	// Changing is as in [proof.Report].
	Changing bool
	// WaiverFloor is the least log that Waiver can elect.
	WaiverFloor position
	// Slow and LastSync are as in [health.Report].
	Slow     bool
	LastSync time.Duration
	// AppliedBytes are those of all the commands that its run has applied. Up to release 6 it is zero.
	AppliedBytes int64
}

func (r report) frame() []byte {
	frame, _ := binary.Append([]byte{frameReport}, binary.BigEndian, r) // fixed-size fields cannot fail
	return frame
}

func decodeReport(data []byte) (r report, err error) {
	_, err = binary.Decode(slices.Concat(data, make([]byte, binary.Size(r))), binary.BigEndian, &r)
	return r, err
}

// A reporter sends this node's reports and takes its peers', and keeps the judge informed.
type reporter struct {
	node *Node
	// sent is this node's last report. It is used inside drive.
	sent   report
	sentAt time.Time
}

func (rp *reporter) report() report {
	n := rp.node
	n.publishStance() // a report has the commit index
	own, status := n.Health.Report(), n.raft.BasicStatus()
	return report{
		Counter: n.Store.Log.Counter(), Applied: n.Store.Applier.Applied(), NeedsLogAfter: n.transfer.needsLogAfter(),
		Fit: own.Fit && !n.Health.Leaving(), Late: own.Late, Vitals: own.Vitals, CanElect: n.Health.CanElect(),
		Ballot: *n.peers.ownHash.Load(), Origin: n.Store.Origin(), Epoch: n.Store.History().At(status.GetCommit()).ID,
		Committed: rp.positionOf(status.GetCommit()), Term: status.GetTerm(), Disputed: n.Store.Disputed(), Cleared: n.Store.Identity().Cleared,
		Last: n.Store.LastIndex(), LastTerm: n.standstill.ownTerm(), Unproven: !n.prover.proven.Load(), Waiver: n.standstill.waiver,
		TimedWait: n.UnprovenWait > 0, Cold: own.Cold, Unanswered: n.unanswered.beats, BlockedTerm: n.blockage.term.Load(),
		PriorityWaived: n.Succession.priorityWaived.Load(), Unheard: rp.unheard(),
		WaitsForAll: true, Changing: n.changes.unapplied(status), WaiverFloor: n.standstill.floor,
		Slow: own.Slow, LastSync: own.LastSync, AppliedBytes: n.appliedBytes,
	}
}

func (rp *reporter) unheard() (set health.VoterSet) {
	n := rp.node
	heard := n.peers.recent(health.ReportLifetime)
	for _, id := range n.voters {
		if _, ok := heard[id]; !ok && id != n.id {
			set |= health.SetOf(id, n.voters)
		}
	}
	return set
}

// announce sends a report if one is due. A new need for the log cannot wait, and nor can a new hash, a waiver, or the trace of an unproven run.
func (rp *reporter) announce() {
	n := rp.node
	age := time.Since(rp.sentAt)
	urgent := rp.sent.NeedsLogAfter == 0 && n.transfer.needsLogAfter() != 0 || rp.sent.Ballot != *n.peers.ownHash.Load() ||
		rp.sent.Counter < n.prover.trace.counter && n.Store.Log.Counter() >= n.prover.trace.counter || rp.sent.Waiver < n.standstill.waiver
	if age < reportAtMostEvery && !urgent {
		return
	}
	if r := rp.report(); r != rp.sent || n.Health.PeerAdrift() || age > reportAtLeastEvery-n.HeartbeatInterval {
		rp.sent, rp.sentAt = r, time.Now()
		n.links.broadcast(r.frame())
	}
}

func (rp *reporter) hear(from uint64, r report) {
	n := rp.node
	if !r.WaitsForAll && !r.TimedWait {
		r.Waiver = 0 // release 5 gives one with no operator, if the absent voters' disks are empty
	}
	n.peers.record(from, r)
	address, _ := n.links.address(from)
	address.Member = from
	place := n.Health.PlaceOf(from)
	if r.PriorityWaived {
		place.Priority = 0
	}
	n.Health.Hear(address, n.Network.RoundTrip(address), health.Report{
		Applied: r.Applied, Fit: r.Fit, Late: r.Late, Vitals: r.Vitals, CanElect: r.CanElect, Unheard: r.Unheard, Cold: r.Cold, Place: place,
		Slow: r.Slow, LastSync: r.LastSync,
	})
	n.prover.hear(from, r)
	rp.learnCommit(from, r)
	n.drive(func() {
		n.prover.trace.waived = n.prover.trace.waived || r.Waiver != 0
		n.deafness.hear(from, r)
		n.blockage.hear(r)
	})
}

// reviewHealth tells the judge what only raft knows.
func (rp *reporter) reviewHealth(status raft.BasicStatus) {
	n := rp.node
	inTouch := status.Lead != raft.None && n.justHeard(status.Lead)
	if status.RaftState == raft.StateLeader {
		inTouch = hasMajority(n.voters, n.justHeard)
	}
	// A member in dispute serves no better than one that is cut off: nobody asks it for help, and under its lead no lease ages.
	inTouch = inTouch && !n.Store.Distrusted()
	inTouch = inTouch && !n.prover.untraced // or a rolling reboot could take away a peer that it has yet to tell
	n.Health.Review(health.Situation{
		InTouch: inTouch, Fetching: n.transfer.needsLogAfter() != 0, Self: n.id, Voters: n.voters,
		LeaderHeard: n.inlets.heardAt(status.Lead), MajorityHeard: n.inlets.majorityHeardAt(n.voters),
	})
}
