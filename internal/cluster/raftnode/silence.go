package raftnode

// A leader that loses power or its network closes no socket. A voter whose
// leader's heartbeat is overdue watches the link, and if not a byte comes it does
// what it would do had the link closed: it forgets the leader and stands in its
// turn. A voter that still hears the leader refuses the pre-vote, so it takes a
// majority to replace one. Only timers move here, and no answer depends on them.

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/wait"
)

// silence decides when a leader has been quiet for too long. It is used inside drive.
type silence struct {
	node *Node
	// watching is set while a goroutine runs watch.
	watching bool
	// ledSince is when this term's leader was first seen. It is also read outside drive.
	ledSince pulse
	// worst is the latest that a living leader has been, and worstAt when that was.
	worst   time.Duration
	worstAt time.Time
}

// A pulse is when something last happened, such as bytes coming on a link.
type pulse struct{ at atomic.Int64 }

var pulseEpoch = time.Now()

func (p *pulse) beat(now time.Time) { p.at.Store(int64(now.Sub(pulseEpoch))) }

func (p *pulse) last() time.Time { return pulseEpoch.Add(time.Duration(p.at.Load())) }

// suspect is called at each tick, which comes on a follower only if a heartbeat is overdue.
func (s *silence) suspect(status raft.BasicStatus) {
	n := s.node
	if !n.QuickElections || s.watching || !slices.Contains(n.voters, n.id) {
		return
	}
	if in := n.inlet(status.Lead); in != nil {
		s.watching = true
		n.tasks.Go(func() {
			s.watch(in, status.Lead, status.GetTerm())
			n.drive(func() { s.watching = false })
		})
	}
}

// watch follows one silence until it ends, or until the election timeout has it in hand.
// It goes on after giving the leader up, so that a mistake makes it more patient.
func (s *silence) watch(in *inlet, leader, term uint64) {
	n := s.node
	heard, looked := in.pulse.last(), time.Now()
	spoke := func() bool { return in.backlogged() || in.pulse.last().After(heard) || n.inlet(leader) != in }
	// Time in which this process did not run is not counted: the whole machine may have stood still.
	late := min(looked.Sub(heard)-n.HeartbeatInterval, n.HeartbeatInterval/2)
	for gaveUp := false; late < n.ElectionTimeout; {
		if spoke() {
			n.drive(func() { s.note(late) })
			return
		}
		pause := silenceStep
		n.drive(func() {
			status := n.raft.BasicStatus()
			if gaveUp || status.Lead != leader || status.GetTerm() != term {
				return
			}
			if left := s.patience() - late; left > 0 {
				pause = min(pause, left)
			} else if gaveUp = !spoke(); gaveUp {
				n.Logger.Warn("the leader has gone silent", "leader", hexID(leader), "for", time.Since(heard).Round(time.Millisecond).String())
				n.elections.leaderGone(leader)
			}
		})
		if !wait.Sleep(n.ctx, pause) {
			return
		}
		now := time.Now()
		late, looked = late+min(now.Sub(looked), 2*silenceStep), now
	}
}

// note takes the lateness of a leader that turned out to be alive.
func (s *silence) note(late time.Duration) {
	if late >= s.lately() {
		s.worst, s.worstAt = late, time.Now()
	}
}

func (s *silence) lately() time.Duration {
	if time.Since(s.worstAt) > latenessMemory {
		return 0
	}
	return s.worst
}

// patience returns how late the leader may be. Where an election would be slow,
// there is less to gain by starting it early, and more to lose by a mistake.
func (s *silence) patience() time.Duration {
	n := s.node
	// With the heartbeat's own interval, the most leaves half of the election timeout for the election, and for the writes that have piled up.
	// A new leader gets that, since its rhythm is not yet known.
	allowed := n.ElectionTimeout * 2 / 5
	if time.Since(s.ledSince.last()) >= n.ElectionTimeout {
		allowed = min(allowed, latenessFactor*s.lately())
	}
	return max(leastSilence, allowed) + 4*n.Routes.RoundTrip() + 2*n.Health.LastingSyncTime()
}
