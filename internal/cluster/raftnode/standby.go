package raftnode

// An entry needs a majority's syncs, and no more. So the leader sends a small batch
// at once only to the followers that it needs. The others stand by: they get it with
// the news that it is committed, in one message, and sync it at leisure (see writer.go).
//
// Now and then a batch goes to everyone, and that race decides who is needed. So does
// one that is late. Holding an append back is a delay that any network may add, and a
// part of one is an append that the leader could have sent, so raft's rules are untouched.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// mostHeldBytes is the most that is held back from a follower. A larger batch has
	// little to save, and reads there would have to wait while it crossed the network.
	mostHeldBytes = 128 << 10
	// A race follows the last by racesApart usual commits, within these bounds.
	racesApart   = 16
	leastRaceGap = 100 * time.Millisecond
	mostRaceGap  = time.Second
	// A batch is late after lateFactor usual commits and lateMargin, or after a heartbeat.
	lateFactor = 2
	lateMargin = 500 * time.Microsecond
	// After a late batch, this many go to everyone. That doubles while no other commits in time.
	leastCaution = 2
	mostCaution  = 256
)

// standby decides when a leader's appends leave. It is used inside drive.
type standby struct {
	node *Node
	late *time.Timer

	term uint64
	// held is what each follower has yet to be sent, as one append.
	held []heldAppend
	// proposed is the last index that has been looked at, and commit the commit index then.
	proposed, commit uint64
	// batches are those that went only to needed followers and have yet to commit, oldest first.
	batches []sentBatch
	// needed won the last race, or are winning this one.
	needed []uint64
	// race is the last batch that decided them, and racing is set until it has.
	race   sentBatch
	racing bool
	// usual is a moving average of how long races take.
	usual time.Duration
	// cautious is how many more batches go to everyone, and caution how many did last.
	cautious, caution int
}

type sentBatch struct {
	last uint64
	at   time.Time
}

type heldAppend struct {
	to uint64
	m  *raftpb.Message // nil if there is none
	// told is the commit index that the follower was last sent.
	told uint64
}

// reach returns the last index that an append speaks for.
func reach(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.GetEntries())) }

func (s *standby) init(n *Node) {
	s.node = n
	s.late = time.AfterFunc(time.Hour, func() { n.drive(s.checkLateness) })
	s.late.Stop()
}

// take accepts one of raft's appends, and joins it to the one before it if it can.
func (s *standby) take(m *raftpb.Message) {
	i := slices.IndexFunc(s.held, func(h heldAppend) bool { return h.to == m.GetTo() })
	if i < 0 {
		i, s.held = len(s.held), append(s.held, heldAppend{to: m.GetTo()})
	}
	switch h := &s.held[i]; {
	case h.m == nil:
		h.m = m
	case h.m.GetTerm() == m.GetTerm() && reach(h.m) == m.GetIndex() && dataBytes(h.m.Entries)+dataBytes(m.Entries) <= maxMessageBytes:
		if h.m.Commit = m.Commit; len(h.m.Entries) == 0 {
			h.m.Entries = m.Entries
		} else {
			h.m.Entries = append(slices.Clip(h.m.Entries), m.Entries...)
		}
	default:
		s.send(h, reach(h.m))
		h.m = m
	}
}

func dataBytes(entries []*raftpb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.GetData())
	}
	return size
}

// acknowledged notes that a follower has synced its log up to index.
func (s *standby) acknowledged(from, index uint64) {
	voters := s.node.voters
	if s.racing && index >= s.race.last && len(s.needed) < len(voters)/2 && slices.Contains(voters, from) && !slices.Contains(s.needed, from) {
		s.needed = append(s.needed, from)
	}
}

// release sends what should leave now. It is called whenever raft has nothing more to say.
func (s *standby) release() {
	if len(s.held) == 0 {
		return
	}
	status := s.node.raft.BasicStatus()
	leading := status.RaftState == raft.StateLeader
	if !leading || status.GetTerm() != s.term {
		s.term, s.proposed, s.batches, s.needed, s.race, s.racing = status.GetTerm(), 0, nil, nil, sentBatch{}, false
	}
	if leading {
		s.noteCommit(status.GetCommit())
		s.noteProposals(s.node.Store.LastIndex())
	}
	if status.LeadTransferee != raft.None { // writes are refused until the successor has synced them all
		s.batches = s.batches[:0]
	}
	// The needed followers go first, since the commit waits for them.
	for i := range s.held {
		if h := &s.held[i]; h.m != nil && slices.Contains(s.needed, h.to) && !s.send(h, reach(h.m)) {
			s.askEveryone()
		}
	}
	for i := range s.held {
		switch h := &s.held[i]; {
		case h.m == nil:
		case len(s.batches) == 0 || reach(h.m) <= s.commit || len(h.m.Entries) == 0 || dataBytes(h.m.Entries) > mostHeldBytes:
			s.send(h, reach(h.m))
		case h.m.GetIndex() < s.commit || h.m.GetCommit() > h.told:
			s.send(h, max(s.commit, h.m.GetIndex()))
		}
	}
	if !leading {
		s.held = nil
	}
}

func (s *standby) noteCommit(commit uint64) {
	s.commit = commit
	if s.racing && commit >= s.race.last {
		took := time.Since(s.race.at)
		// One slow race must not make the leader patient for long.
		if s.racing = false; s.usual == 0 || took < s.usual/2 {
			s.usual = took
		} else {
			s.usual += (min(took, 2*s.usual) - s.usual) / 4
		}
	}
	if len(s.batches) > 0 && s.batches[0].last <= commit {
		s.batches = slices.DeleteFunc(s.batches, func(b sentBatch) bool { return b.last <= commit })
		s.caution = 0
		s.watchOldest()
	}
}

// noteProposals decides who gets a new batch at once.
func (s *standby) noteProposals(last uint64) {
	if last <= s.proposed {
		return
	}
	s.proposed = last
	batch := sentBatch{last, time.Now()}
	switch {
	case s.racing:
	case s.cautious > 0 || len(s.needed) != len(s.node.voters)/2 || batch.at.Sub(s.race.at) > min(max(racesApart*s.usual, leastRaceGap), mostRaceGap):
		s.race, s.racing, s.needed, s.batches = batch, true, s.needed[:0], s.batches[:0]
		s.cautious = max(s.cautious-1, 0)
	default:
		if s.batches = append(s.batches, batch); len(s.batches) == 1 {
			s.watchOldest()
		}
	}
}

func (s *standby) timeLeft() time.Duration {
	return min(lateFactor*s.usual+lateMargin, s.node.HeartbeatInterval) - time.Since(s.batches[0].at)
}

func (s *standby) watchOldest() {
	if len(s.batches) == 0 {
		s.late.Stop()
	} else {
		s.late.Reset(s.timeLeft())
	}
}

func (s *standby) checkLateness() {
	if len(s.batches) > 0 && s.timeLeft() <= 0 {
		s.askEveryone()
	}
	s.watchOldest()
}

// askEveryone stops holding entries back, because a needed member is slow or gone.
func (s *standby) askEveryone() {
	if len(s.batches) > 0 {
		s.node.metrics.lateBatches.Inc()
		s.caution = min(max(2*s.caution, leastCaution), mostCaution)
		s.batches, s.cautious = s.batches[:0], s.caution
	}
}

// send sends a held append as far as an index, and keeps the rest. It reports whether the link took it.
func (s *standby) send(h *heldAppend, through uint64) bool {
	m := h.m
	h.m, h.told = nil, m.GetCommit()
	if count := through - m.GetIndex(); through < reach(m) {
		h.m = &raftpb.Message{
			Type: m.Type, From: m.From, To: m.To, Term: m.Term, Commit: m.Commit,
			Index: &through, LogTerm: m.LogTerm, Entries: m.Entries[count:],
		}
		if m.Entries = m.Entries[:count]; count > 0 {
			h.m.LogTerm = m.Entries[count-1].Term
		}
	}
	return s.node.send(m)
}
