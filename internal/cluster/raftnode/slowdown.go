package raftnode

// A member that is as quick as the others never catches up under the highest load that they can take. The cluster
// is then one fault from an outage for as long as the load lasts. So the leader slows the writers, by these rules:
//
//  1. Only a member that needs a catch-up after an absence counts, while it takes the log and until it is level.
//     One that fell behind while it took the log is too slow for the load, and would only fall behind again.
//  2. It is judged after each reviewTime, or sooner after reviewBytes of writes. If it gains too little to be level
//     within levelTime, writers get half of what it applies. It is then level in twice the time that it needs alone.
//  3. Nobody is slowed for one that is silent, or that applies under half of what the writers wrote before.
//     So they keep a quarter of that at least, and never less than leastWriteLimit.
//  4. Writers are slowed for slowdownAllowance at most, and in the long run for one part in slowdownShare of the time.
//     Nobody is slowed for a member that would not be level within what is left of that.
//
// See journal/decisions/swap/slowing-writers-for-a-voter.md.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/cluster/health"
)

const (
	// reviewBytes is a quarter of the least log that is held for a member after its swap.
	reviewBytes = 512 << 20
	// levelBytes is as far as a sound member seems to be behind, by what is in flight and the age of its report.
	levelBytes      = 64 << 20
	leastWriteLimit = 1 << 20
	slowdownShare   = 10
)

// An appliedTotal is how far a member has applied, and how many bytes of commands that took since its start.
type appliedTotal struct {
	index uint64
	bytes int64
}

// A slowdown applies the rules. It reads no clock.
type slowdown struct {
	laggards map[uint64]*laggard
	// limit is the bytes a second that writers get, or zero if they are not slowed.
	limit int64
	// spent is the part of the allowance that was gone at reviewedAt.
	spent      time.Duration
	reviewedAt time.Time
}

// A laggard is a member that is behind, and is taking the log.
type laggard struct {
	// since is when it was last judged. The totals are its own and the leader's, as of then.
	since       time.Time
	own, leader appliedTotal
	// While writers are slowed for it, limit is their rate, and unslowed is what that was before.
	limit, unslowed float64
}

// review takes what the leader and each laggard have applied. Any other member is forgotten.
func (s *slowdown) review(now time.Time, leader appliedTotal, behind map[uint64]appliedTotal) {
	elapsed := now.Sub(s.reviewedAt)
	if s.limit != 0 {
		s.spent += elapsed
	}
	s.spent, s.reviewedAt, s.limit = max(s.spent-elapsed/slowdownShare, 0), now, 0
	left := slowdownAllowance - s.spent

	known := s.laggards
	s.laggards = make(map[uint64]*laggard, len(behind))
	for id, own := range behind {
		l := known[id]
		switch {
		case l == nil || left <= 0:
			l = &laggard{since: now, own: own, leader: leader}
		case leader.bytes-l.leader.bytes >= reviewBytes || now.Sub(l.since) >= reviewTime:
			l.judge(now, own, leader, left)
		}
		s.laggards[id] = l
		if l.limit != 0 && (s.limit == 0 || int64(l.limit) < s.limit) {
			s.limit = int64(l.limit)
		}
	}
}

// judge sets the limit by what has been applied since the last time. So much of the allowance is left.
func (l *laggard) judge(now time.Time, own, leader appliedTotal, left time.Duration) {
	seconds, bytes := now.Sub(l.since).Seconds(), float64(own.bytes-l.own.bytes)
	written, applied := float64(leader.bytes-l.leader.bytes)/seconds, bytes/seconds
	// The leader may have trimmed the entries that are left to apply, so they are taken to be like the last ones.
	gap := (float64(leader.index) - float64(own.index)) * bytes / float64(max(own.index-l.own.index, 1))
	l.since, l.own, l.leader = now, own, leader
	if l.limit == 0 {
		if gap <= (applied-written)*levelTime.Seconds() {
			return
		}
		l.unslowed = written
	}
	l.limit = max(applied/2, leastWriteLimit)
	if applied < l.unslowed/2 || gap >= (applied-l.limit)*left.Seconds() {
		l.limit = 0
	}
}

// An attendance is what the leader has seen of one member's acknowledgements.
type attendance struct {
	match uint64
	// moved is when it last acknowledged more, or lacked nothing. It was last absent at missed.
	moved, missed time.Time
}

// note reports whether the member is taking the log, which ends at last.
func (a *attendance) note(now time.Time, p tracker.Progress, last uint64, heard bool) bool {
	if p.Match != a.match || p.Match == last {
		a.match, a.moved = p.Match, now
	}
	present := heard && p.State != tracker.StateSnapshot && now.Sub(a.moved) < leastAbsence
	if !present {
		a.missed = now
	}
	return present
}

// laggards returns what each has applied. It is called inside drive.
func (n *Node) laggards(now time.Time, status raft.BasicStatus) map[uint64]appliedTotal {
	known := n.attendances
	n.attendances = nil
	if status.RaftState != raft.StateLeader {
		return nil
	}
	n.attendances = make(map[uint64]attendance, len(known))
	behind, reports := map[uint64]appliedTotal{}, n.peers.recent(health.ReportLifetime)
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		r, heard := reports[id]
		a := known[id]
		present := a.note(now, p, n.Store.LastIndex(), heard)
		n.attendances[id] = a
		returned := n.catchUps.running[id] != nil && now.Sub(a.missed) < reviewTime
		if !present || !returned && n.slowdown.laggards[id] == nil {
			return
		}
		if !r.Vitals.Following || n.Store.Log.Weight(r.Applied, status.Applied) > levelBytes {
			behind[id] = appliedTotal{r.Applied, r.AppliedBytes}
		}
	})
	return behind
}

// reviewSlowdown is called inside drive, about once a heartbeat.
func (n *Node) reviewSlowdown(status raft.BasicStatus) {
	now := time.Now()
	n.slowdown.review(now, appliedTotal{status.Applied, n.appliedBytes}, n.laggards(now, status))
	limit := n.slowdown.limit
	switch before := n.writeLimit.Swap(limit); {
	case before == 0 && limit != 0:
		n.Logger.Warn("slowing writes until a member has caught up", "bytes_per_second", limit)
	case before != 0 && limit == 0:
		n.Logger.Info("writes are no longer slowed")
	}
}

// WriteLimit returns the bytes a second that clients may add to the log, or zero if there is no limit.
func (n *Node) WriteLimit() int64 { return n.writeLimit.Load() }
