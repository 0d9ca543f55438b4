package replace

// This file has every rule. Its functions read nothing but a situation.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

// A member is one as the leader sees it.
type member struct {
	raftnode.Standing
	// silent is for how long no member has heard it.
	silent time.Duration
	// stalled is for how long a learner that is not ready to vote has saved nothing new.
	stalled time.Duration
}

// unstarted reports whether an operator has added the member, and has yet to start a replica for it.
func (m member) unstarted() bool { return m.Claim == 0 && len(m.Formerly) == 0 }

// A situation is all that a leader decides by.
type situation struct {
	members []member
	// region is the leader's.
	region string
	// obstacle says why the cluster can replace nobody just now, if it cannot.
	obstacle string
	// tried names the heirs that the replacement under way has had, the latest last.
	tried []string
}

// An action is a step of a replacement, as the log and the metrics name it.
type action string

const (
	noAction    action = ""
	addHeir     action = "add-heir"
	addSpare    action = "add-spare"
	promoteHeir action = "promote-heir"
	removeOld   action = "remove-old"
	callOff     action = "call-off"
)

func (s situation) find(matches func(member) bool) (_ member, ok bool) {
	if i := slices.IndexFunc(s.members, matches); i >= 0 {
		return s.members[i], true
	}
	return member{}, false
}

// underWay returns the two members of the replacement, if there is one.
func (s situation) underWay() (old, heir member, ok bool) {
	heir, ok = s.find(func(m member) bool { return m.Replaces != 0 })
	old, _ = s.find(func(m member) bool { return m.ID == heir.Replaces })
	return old, heir, ok
}

func (s situation) replacement() state.Replacement {
	old, heir, _ := s.underWay()
	return state.Replacement{Old: old.ID, Heir: heir.ID}
}

// next returns the next step of the replacement that is under way, or else what that waits for.
func (s situation) next() (_ action, waitsFor string) {
	old, heir, _ := s.underWay()
	switch {
	case s.obstacle != "":
		return noAction, s.obstacle
	case heir.Spare && heir.Learner && old.Heard:
		return callOff, ""
	case heir.Learner && !heir.Heard:
		return noAction, fmt.Sprintf("%q has yet to answer as a learner", heir.Name)
	case heir.Learner && (!heir.CaughtUp || !heir.Proven):
		return noAction, fmt.Sprintf("%q is catching up as a learner", heir.Name)
	case heir.Learner && !old.Learner && old.Fit:
		// A voter that works is worth keeping to the last. One that does not only raises the majority.
		return promoteHeir, ""
	}
	if why := s.whyNotWithout(old); why != "" {
		return noAction, why
	}
	return removeOld, ""
}

// whyNotWithout says why the voters cannot do without a member now, or returns "".
func (s situation) whyNotWithout(old member) string {
	var voters, proven, others, fitOthers int
	for _, m := range s.members {
		if m.Learner {
			continue
		}
		voters++
		if m.Proven {
			proven++
		}
		if m.ID != old.ID {
			others++
		}
		if m.ID != old.ID && m.Fit {
			fitOthers++
		}
	}
	switch {
	case 2*proven <= voters:
		return "the voters with proven disks are no majority"
	case 2*fitOthers <= others:
		return "too many of the other voters are down, behind or draining"
	}
	return ""
}

// whyNever says why a read replica cannot be a voter of this cluster, or returns "".
func (s situation) whyNever(c candidate) string {
	_, heir, _ := s.underWay() // which a new one may supersede
	_, clashes := s.find(func(m member) bool {
		return m.ID != heir.ID && (m.Name == c.Name || peer.Overlap(m.PeerURLs, c.PeerURLs))
	})
	switch {
	case c.Obstacle != "":
		return c.Obstacle
	case clashes:
		return "a member has the same name or peer URL"
	case c.Region != s.region:
		return fmt.Sprintf("its --region is %q, and the voters' is %q", c.Region, s.region)
	}
	return ""
}

// A choice is a spare, and the member whose place it could take.
type choice struct {
	spare offer
	old   member
}

// choose returns the best choice among these spares, if one may act now.
// Those that have failed as heirs take turns after all others, since nothing says why they have.
func (s situation) choose(spares []offer) (best choice, ok bool) {
	var choices []choice
	_, heir, underWay := s.underWay()
	for _, spare := range spares {
		if underWay && spare.Name == heir.Name && peer.Overlap(spare.PeerURLs, heir.PeerURLs) {
			continue // it has the place, and keeps trying to take it
		}
		for _, old := range s.lost() {
			if s.judgeFor(spare, old).State == spareChosen {
				choices = append(choices, choice{spare, old})
			}
		}
	}
	if len(choices) == 0 {
		return best, false
	}
	return slices.MinFunc(choices, func(a, b choice) int {
		return cmp.Or(
			cmp.Compare(slices.Index(s.tried, a.spare.Name), slices.Index(s.tried, b.spare.Name)),
			cmp.Compare(s.crowding(a), s.crowding(b)), cmp.Compare(a.spare.Name, b.spare.Name))
	}), true
}

// crowding is zero if a choice leaves the zones as they are.
// Otherwise it is how many voters the spare's zone would have.
func (s situation) crowding(c choice) (voters int) {
	if c.spare.Zone == c.old.Zone {
		return 0
	}
	for _, m := range s.places() {
		if m.Zone == c.spare.Zone {
			voters++
		}
	}
	return voters + 1
}

// places returns the members that vote or are meant to, without the heir of any.
func (s situation) places() []member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m member) bool { return !m.MeantToVote() || m.Replaces != 0 })
}

// lost returns the silent members whose places a spare could take.
func (s situation) lost() []member {
	return slices.DeleteFunc(s.places(), func(m member) bool { return m.silent == 0 || m.unstarted() })
}

// judge tells a spare where it stands: as it does towards the lost member that it is nearest to replacing.
func (s situation) judge(spare offer) verdict {
	own, _ := s.find(func(m member) bool { return m.Name == spare.Name && peer.Overlap(m.PeerURLs, spare.PeerURLs) })
	if holders := own.Formerly; len(holders) > 0 {
		return verdict{spareChosen, fmt.Sprintf("it is taking the place of %q", holders[len(holders)-1].Name)}
	}
	if why := s.whyUnready(spare); why != "" {
		return verdict{spareBlocked, why}
	}
	nearest := verdict{State: spareReady}
	for _, old := range s.lost() {
		if v := s.judgeFor(spare, old); slices.Index(spareStates, v.State) > slices.Index(spareStates, nearest.State) {
			nearest = v
		}
	}
	return nearest
}

func (s situation) whyUnready(spare offer) string {
	if !spare.Current {
		return "it has not caught up"
	}
	return cmp.Or(s.obstacle, s.whyNever(spare.candidate), spare.unreachable)
}

// judgeFor says whether a spare may take one lost member's place now.
func (s situation) judgeFor(spare offer, old member) verdict {
	if why := s.whyUnready(spare); why != "" {
		return verdict{spareBlocked, why}
	}
	// The same test makes `swapline status` warn of a zone.
	if 2*s.crowding(choice{spare, old}) >= len(s.places()) {
		why := fmt.Sprintf("in place of %q, it would give its zone %q half the voters or more", old.Name, spare.Zone)
		return verdict{spareBlocked, why}
	}
	if old.silent < spare.After {
		return verdict{spareWaiting, fmt.Sprintf("%q is silent, and counts as lost after %v", old.Name, spare.After)}
	}
	if why := cmp.Or(s.otherChange(spare, old), s.whyNotWithout(old)); why != "" {
		return verdict{spareBlocked, fmt.Sprintf("%q is lost, but %s", old.Name, why)}
	}
	return verdict{spareChosen, fmt.Sprintf("it can take the place of %q", old.Name)}
}

// otherChange names a change of voters that must end first, or returns "". A learner that is lost too, or has stalled
// for as long, holds nothing up.
func (s situation) otherChange(spare offer, old member) string {
	for _, m := range s.members {
		lost := max(m.silent, m.stalled) >= spare.After
		switch {
		case m.Replaces != 0 && (m.Replaces != old.ID || !m.Learner || !lost):
			return fmt.Sprintf("%q is taking a voter's place", m.Name)
		case !m.Learner || !m.WantsVote:
		case m.unstarted():
			return fmt.Sprintf("the member %x was added, and has yet to start", m.ID)
		case !lost:
			return fmt.Sprintf("%q is becoming a voter", m.Name)
		}
	}
	return ""
}
