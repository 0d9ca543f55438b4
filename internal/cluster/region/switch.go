package region

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/role"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A move is what a leader does next in a switch.
type move string

const (
	moveWait   move = "wait"
	moveAdd    move = "add"
	moveLead   move = "hand over to"
	moveRetire move = "retire"
	moveFinish move = "finish"
)

// A position is all that a move is decided by. Only overdue depends on who leads, so a new leader goes on where the last one stopped.
type position struct {
	primary state.Region
	members []state.Member
	leader  uint64
	fit     func(member uint64) bool
	// overdue is set once the last replica that was added has had its time to get a vote.
	overdue bool
	// reopening reports whether the old primary is waiting for the first of its retired voters to serve again.
	reopening func() bool
}

// next never gives up a voter before the primary has a fit majority of its own.
// A replica closes its ports to change its role, so neither region's last replica changes until another of that region serves.
func (p position) next() (move, state.Member) {
	inside := those(p.members, func(m state.Member) bool { return lists(p.primary.Replicas, m.PeerURLs) })
	outside := those(p.members, func(m state.Member) bool { return m.MeantToVote() && !state.Lists(inside, m.ID) })
	missing := those(p.primary.Replicas, func(m state.Member) bool { return !lists(inside, m.PeerURLs) })
	ready := those(inside, func(m state.Member) bool { return !m.Learner && (m.ID == p.leader || p.fit(m.ID)) })
	switch {
	case !p.overdue && slices.ContainsFunc(inside, func(m state.Member) bool { return m.Learner }):
	case !isMajority(len(ready)+len(missing), p.primary):
	case len(missing) > 0:
		return moveAdd, missing[0]
	case !state.Lists(inside, p.leader):
		return moveLead, ready[0]
	case len(outside) == 1 && p.fit(outside[0].ID) && p.reopening():
	case len(outside) > 0: // the unfit first, since they count against every majority
		return moveRetire, append(those(outside, func(m state.Member) bool { return !p.fit(m.ID) }), outside...)[0]
	default:
		return moveFinish, state.Member{}
	}
	return moveWait, state.Member{}
}

// replicasOf returns the voters as a region lists them: one for each place, so an heir only once its voter has left.
func replicasOf(members []state.Member) (replicas []state.Member) {
	for _, m := range members {
		if m.MeantToVote() && m.Name != "" && m.Replaces == 0 {
			replicas = append(replicas, state.Member{Name: m.Name, PeerURLs: m.PeerURLs})
		}
	}
	slices.SortFunc(replicas, func(a, b state.Member) int { return cmp.Compare(a.Name, b.Name) })
	return replicas
}

// A switcher makes the moves while its member leads.
type switcher struct {
	*Agent
	// since is when it last added a replica, or began to lead the switch with this serial number.
	since  time.Time
	serial uint64
}

func (s *switcher) step(ctx context.Context) error {
	if way, _ := s.Node.Routes.Get(); !way.Leading {
		s.serial = 0
		return nil
	}
	regions, err := s.recorded()
	if err != nil || regions.Standby.Name == "" {
		return err
	}
	members, _, err := s.Store.Members()
	if err != nil {
		return err
	}
	if !regions.Switching {
		return s.trackVoters(ctx, regions, members)
	}
	if s.serial != regions.Serial {
		s.serial, s.since = regions.Serial, time.Now()
	}
	reopening := func() bool { return s.reopening(ctx, regions.Standby) }
	next, m := position{regions.Primary, members, s.Store.Identity().Member, s.Node.Health.IsFit, time.Since(s.since) > voteTimeout, reopening}.next()
	switch next {
	case moveWait:
		return nil
	case moveAdd:
		if s.InJob() { // each of its steps is still quick, and clients may begin no other
			return nil
		}
		m.ID, s.since = datadir.NewID(), time.Now()
		err = s.change(ctx, state.MemberChange{Kind: state.MemberAdd, Member: m})
	case moveLead:
		err = s.Node.Succession.MoveLeader(ctx, m.ID)
	case moveRetire:
		err = s.retire(ctx, m)
	case moveFinish:
		regions.Switching = false
		err = s.record(ctx, regions)
	}
	if err == nil {
		s.Logger.Info("switching regions", "to", regions.Primary.Name, "step", next, "replica", m.Name)
	}
	return err
}

// reopening is false for a region of one, and for voters that lack --region: no read replica is to come of those.
func (s *switcher) reopening(ctx context.Context, old state.Region) bool {
	cards := those(s.survey(ctx, old.Replicas), func(c card) bool { return c.Region == old.Name })
	return len(old.Replicas) > 1 && len(cards) > 0 && !slices.ContainsFunc(cards, func(c card) bool { return c.ReadReplica && c.Working })
}

// trackVoters keeps the primary's list up with the changes of members that an operator makes.
func (s *switcher) trackVoters(ctx context.Context, regions state.Regions, members []state.Member) error {
	voters := those(replicasOf(members), func(m state.Member) bool { return !lists(regions.Standby.Replicas, m.PeerURLs) })
	if reflect.DeepEqual(voters, regions.Primary.Replicas) {
		return nil
	}
	regions.Primary.Replicas = voters
	return s.record(ctx, regions)
}

// change is never forwarded, so a leader that was deposed cannot act on an old record.
func (s *switcher) change(ctx context.Context, change state.MemberChange) error {
	ctx, cancel := context.WithTimeout(ctx, s.Network.Stretch(peer.Address{}, role.RemovalTimeout, 0))
	defer cancel()
	_, err := s.Node.ChangeMembers(ctx, state.ChangeMembers(state.Server, change))
	return err
}

// retire has a member send its clients away, removes it, and waits for it to serve as a read replica.
func (s *switcher) retire(ctx context.Context, m state.Member) error {
	silence := s.Role.Retire(ctx, m)
	if now, err := s.recorded(); err != nil || now.Serial != s.serial {
		return err
	}
	if err := s.change(ctx, state.MemberChange{Kind: state.MemberRemove, ID: m.ID}); err != nil {
		return err
	}
	for began := time.Now(); silence == nil && time.Since(began) < returnTimeout && wait.Sleep(ctx, stepInterval); {
		if c, _ := s.ask(ctx, m); c.ReadReplica && c.Working {
			break
		}
	}
	return nil
}
