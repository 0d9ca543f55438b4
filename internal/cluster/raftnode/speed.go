package raftnode

import (
	"sync/atomic"
	"time"
)

// applierSpeed measures how long an entry keeps the applier, whatever holds that up.
type applierSpeed struct {
	entryTime atomic.Int64

	// These belong to the applier's goroutine. The sums fade as it works.
	idleSince     time.Time
	busy, entries float64
}

// note takes a run of entries that was handed over at one time, and has just been applied.
func (s *applierSpeed) note(entries int, handed, now time.Time) {
	took := float64(min(now.Sub(handed), now.Sub(s.idleSince)))
	fade := float64(speedMemory) / (float64(speedMemory) + took)
	s.idleSince, s.busy, s.entries = now, s.busy*fade+took, s.entries*fade+float64(entries)
	s.entryTime.Store(int64(s.busy / s.entries))
}

// commitSpeed measures how long this node's proposals take to commit, with every queue on their way.
type commitSpeed struct{ usual atomic.Int64 }

// note is called inside drive.
func (s *commitSpeed) note(took time.Duration) {
	const proposals = 16
	usual := s.usual.Load()
	s.usual.Store(usual + (int64(min(took, speedMemory))-usual)/proposals)
}

// Speed returns how long this member has lately taken to apply an entry, and to commit a proposal. Zero is unknown.
// A commit counts as longer than mostQueueing only for slow disks, or a queue would make room for a longer one.
func (n *Node) Speed() (entry, commit time.Duration) {
	commit = min(time.Duration(n.commitSpeed.usual.Load()), mostQueueing)
	return time.Duration(n.speed.entryTime.Load()), max(commit, n.Health.LastingSyncTime())
}
