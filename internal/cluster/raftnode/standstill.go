package raftnode

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// standstill notices a majority that runs but may elect nobody, since too few of its
// disks are proven. It says why, and ends the wait on an operator's word or after UnprovenWait.
type standstill struct {
	node *Node
	// reason is set once the wait has lasted an election timeout.
	reason atomic.Pointer[error]
	// waiver is this voter's, which peers hear of in reports. It is used inside drive.
	waiver waiver
	// floor is where the longest log ended among the voters that took part when the waiver was given.
	floor position
	// newest is the last membership that the peers were asked for. It belongs to run.
	newest join.Roster

	mu sync.Mutex
	// applied has, by member ID, when an empty disk at that member's address has last applied for its place.
	applied map[uint64]time.Time
}

// A waiver lets a majority elect one leader without the absent voters. It is the term after the latest
// in the waiting voters' logs, or zero for none.
// A leader first appends an entry of its own term, so each log that it reaches shows the waiver to be spent.
type waiver uint64

func (w waiver) covers(lastTerm uint64) bool { return lastTerm < uint64(w) }

// Standstill says why a majority that runs elects no leader, or returns nil.
func (n *Node) Standstill() error {
	way, _ := n.Routes.Get()
	if reason := n.standstill.reason.Load(); reason != nil && way.Leader == raft.None {
		return *reason
	}
	return nil
}

// Obstacle says what keeps this member out of a cluster, or returns nil.
func (n *Node) Obstacle() error { return n.joiner.Obstacle() }

// waivedFor reports whether this voter or a peer lets any majority elect a candidate whose log ends here.
// A waiver gives up only what the absent voters have. So only the voter with the longest log can win, and the
// operator need not know which that is. It is called inside drive.
func (s *standstill) waivedFor(log position) bool {
	term := s.ownTerm()
	waived := s.waiver.covers(term) && !s.floor.after(log)
	for _, r := range s.heard() {
		waived = waived || r.Waiver.covers(term) && !r.WaiverFloor.after(log)
	}
	return waived && !s.longestLog().after(log)
}

// longestLog returns where the longest log ends among the voters that take part. It is called inside drive.
func (s *standstill) longestLog() position {
	n := s.node
	longest := n.reporter.positionOf(n.Store.LastIndex())
	for id, r := range s.heard() {
		if slices.Contains(n.voters, id) && !s.cannotSync(r.Vitals) && r.logEnd().after(longest) {
			longest = r.logEnd()
		}
	}
	return longest
}

// ownTerm returns the term in which this voter's log ends. It is called inside drive.
func (s *standstill) ownTerm() uint64 {
	return s.node.reporter.positionOf(s.node.Store.LastIndex()).Term
}

// latestTerm returns the latest term in which the log of this voter or a connected peer ends.
func (s *standstill) latestTerm() (term uint64) {
	s.node.drive(func() { term = s.ownTerm() })
	for _, r := range s.heard() {
		term = max(term, r.LastTerm)
	}
	return term
}

// heard returns the last report of each peer that is connected.
func (s *standstill) heard() map[uint64]heardReport {
	reports := s.node.peers.recent(silenceLimit)
	maps.DeleteFunc(reports, func(id uint64, _ heardReport) bool { return s.node.inlet(id) == nil })
	return reports
}

// run watches for standstills until ctx ends. It sleeps while there is a leader.
func (s *standstill) run(ctx context.Context) {
	for wait.Sleep(ctx, s.node.HeartbeatInterval) {
		way, valid := s.node.Routes.Get()
		if way.Leader == raft.None {
			s.attend(ctx)
			continue
		}
		select {
		case <-valid.Done():
		case <-ctx.Done():
		}
	}
}

// attend returns once there is no standstill, or a log shows that there has been a leader since it began.
func (s *standstill) attend(ctx context.Context) {
	n, began := s.node, time.Now()
	if s.voters() == nil {
		s.askForVoters(ctx)
		return
	}
	defer s.reason.Store(nil)
	defer n.drive(func() { s.waiver = 0 })
	resumed, next := n.Store.Dir.ResumeRequests(), waiver(s.latestTerm()+1)
	var logged time.Time
	warned := false
	for wait.Sleep(ctx, standstillPoll) {
		switch voters, waited := s.voters(), time.Since(began); {
		case voters == nil, !next.covers(s.latestTerm()):
			return
		case resumed(): // it may be run again, if the voter with the longest log has gone meanwhile
			n.Logger.Warn(goingOn, "because", "an operator ran `swapline resume`")
			s.waive(next)
		case n.UnprovenWait > 0 && waited > n.UnprovenWait:
			if !warned {
				n.Logger.Warn(goingOn, "because", "--unproven-wait has passed")
			}
			warned = true
			s.waive(next)
		case waited > n.ElectionTimeout:
			reason := s.explain(voters)
			s.reason.Store(&reason)
			if time.Since(logged) > standstillReminder {
				logged = time.Now()
				n.Logger.Warn("no leader can be elected yet", "reason", reason)
			}
		}
	}
}

const goingOn = "going on without the absent voters: " +
	"if a running voter's disk was rolled back, acknowledged writes may be lost"

// waive gives a waiver for the voters that are absent now.
func (s *standstill) waive(given waiver) {
	n := s.node
	n.drive(func() {
		floor := s.longestLog()
		if s.waiver == given && s.floor == floor {
			return
		}
		s.waiver, s.floor, n.prover.trace.waived = given, floor, true
		n.reporter.announce()
		n.elections.hurry(raft.None, campaignDelay)
	})
}

// voters sorts the voters by how this node hears them. It returns nil unless they have no leader, and are a majority that must wait.
func (s *standstill) voters() (voters map[proof.Voice][]state.Member) {
	n, voices := s.node, map[uint64]proof.Voice{s.node.id: s.node.prover.voice()}
	for id, r := range s.heard() {
		if !s.cannotSync(r.Vitals) {
			voices[id] = voiceOf(r.Unproven)
		}
	}
	voice := func(id uint64) proof.Voice { return voices[id] }
	present := func(id uint64) bool { return voices[id] != proof.Absent }
	n.drive(func() {
		if n.raft.BasicStatus().Lead != raft.None || !s.isMajority(present) || n.suffices(voice) {
			return
		}
		voters = map[proof.Voice][]state.Member{}
		for _, m := range n.members {
			mayVote := !m.Learner || proof.Suffices(n.voters, n.excusingVacant(voice)) // it may then have been promoted
			if mayVote && !n.vacant(m.ID) {
				voters[voice(m.ID)] = append(voters[voice(m.ID)], m)
			}
		}
	})
	return voters
}

// isMajority also goes by the peers' voters, as this node may have missed a removal. It is called inside drive.
func (s *standstill) isMajority(present func(id uint64) bool) bool {
	n := s.node
	return hasMajority(n.voters, present) || s.newest.Index > n.membersIndex && hasMajority(confState(s.newest.Members).GetVoters(), present)
}

// askForVoters has an unproven voter learn the membership of peers that are ahead.
func (s *standstill) askForVoters(ctx context.Context) {
	n := s.node
	for _, r := range s.heard() {
		if !n.prover.proven.Load() && r.Applied > max(s.newest.Index, n.Store.Applier.Applied()) {
			s.newest = n.joiner.NewestRoster(ctx)
			return
		}
	}
}

// cannotSync reports whether a peer's disk keeps it from voting, so that it is as good as absent.
// It need not know that it has stalled, since that is judged against peers which follow a leader.
func (s *standstill) cannotSync(v health.Vitals) bool {
	const elections = 3
	return v.Syncing && v.Pace.Log > elections*s.node.ElectionTimeout
}

func (s *standstill) explain(voters map[proof.Voice][]state.Member) error {
	names := func(voice proof.Voice) (names []string) {
		for _, m := range voters[voice] {
			names = append(names, m.Name)
		}
		return names
	}
	var down, stuck, emptied []string
	heard := s.heard()
	for _, m := range voters[proof.Absent] {
		switch {
		case s.cannotSync(heard[m.ID].Vitals):
			stuck = append(stuck, m.Name)
		case s.appliedLately(m.ID):
			emptied = append(emptied, m.Name)
		default:
			down = append(down, m.Name)
		}
	}
	reason := fmt.Sprintf("waits for the voters %q, "+
		"since nothing proves that the disks of %q were not rolled back while they were down. ",
		names(proof.Absent), names(proof.Unproven))
	if len(down) > 0 {
		reason += fmt.Sprintf("Start %q on their own disks: an empty disk does not count. ", down)
	}
	if len(stuck) > 0 {
		reason += fmt.Sprintf("The disks of %q are hung or full, so they count as absent until they can sync. ", stuck)
	}
	if len(emptied) > 0 {
		reason += fmt.Sprintf("The voters %q run, but an empty disk does not count, nor a quarantined one: "+
			"mount a missing volume. ", emptied)
	}
	return fmt.Errorf("%sOr, if no running voter's disk was rolled back, "+
		"run `swapline resume --data-dir DIR` on the machine of %q", reason, s.node.Name)
}

// hearApplicant notes that an empty disk runs at these peer URLs.
func (s *standstill) hearApplicant(urls []string) {
	members, _, _ := s.node.Store.Members() // only for advice
	m, ok := memberAt(members, urls)
	if !ok {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.applied == nil {
		s.applied = map[uint64]time.Time{}
	}
	s.applied[m.ID] = time.Now()
}

func (s *standstill) appliedLately(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.applied[id]) < silenceLimit
}
