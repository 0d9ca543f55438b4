package join

// Founders that all lose their disks, and hear from nobody, found again. If they
// are a majority of the voters, the first cluster has stopped by then. If not,
// there would be two. This file keeps settings from allowing that.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state"
)

// VetGrowth refuses a change that adds or replaces a voter, if that leaves members who could
// found a cluster by themselves without a majority. It asks every member.
func (s *starter) VetGrowth(ctx context.Context, change state.MemberChange) error {
	adds := change.Kind == state.MemberAdd || change.Kind == state.MemberAddHeir
	if !adds && change.Kind != state.MemberPromote {
		return nil
	}
	self, err := s.nodeStatus()
	if err != nil {
		return err
	}
	members := renamed(self.Members, self.ID, self.Name)
	after := slices.Clone(members)
	if change.Kind == state.MemberAddHeir {
		after = slices.DeleteFunc(after, func(m state.Member) bool { return m.ID == change.ID || m.Replaces == change.ID })
	}
	if adds {
		after = append(after, change.Member)
	} else if i := slices.IndexFunc(after, func(m state.Member) bool { return m.ID == change.ID }); i >= 0 {
		after[i].Learner = false
	}
	if change.Kind != state.MemberAddHeir && len(futureVoters(after)) == len(futureVoters(members)) {
		return nil
	}
	told := settingsIn(self, s.survey(ctx, s.othersURLs(nil, members)))
	replaced := func(name string) bool {
		return !isListed(after, name) && (isListed(members, name) || wasReplaced(members, name))
	}
	for _, founders := range told {
		// A founder that does not answer may have the same settings.
		// So may one that was replaced, and runs on as a read replica.
		agrees := func(name string) bool {
			theirs, answered := told[name]
			return slices.Equal(theirs, founders) || !answered && (isListed(after, name) || replaced(name))
		}
		voting := slices.DeleteFunc(slices.Clone(founders), replaced)
		if (isMinority(voting, after) || len(voting) == 0 && len(founders) > 0) && all(founders, agrees) {
			return status.Errorf(codes.FailedPrecondition, "swapline: %s, and then try again", unsafeSettings(founders))
		}
	}
	return nil
}

// requireNoMinority fails if this replica is one of a minority that is seen to be able to found.
func (s situation) requireNoMinority() error {
	founders := names(s.Founders)
	switch restoredWith := names(s.founders()); {
	case isMinority(restoredWith, asMembers(s.Founders)) && !s.Unlisted:
		return fmt.Errorf("this disk was restored to bootstrap a cluster of %s, "+
			"and the other voters of --initial-cluster could bootstrap a second beside it: "+
			"restore again with all of %s, or start with the restore's --initial-cluster", strings.Join(restoredWith, " and "), strings.Join(founders, ", "))
	case !s.joinsOnly() && isMinority(founders, asMembers(s.founders())):
		return unsafeSettings(founders)
	case s.resumesAsMinority():
		told := settingsIn(s.nodeStatus(), s.answers)
		if all(founders, func(name string) bool { return slices.Equal(told[name], founders) }) {
			return unsafeSettings(founders)
		}
	}
	return nil
}

// resumesAsMinority reports whether a member's settings would let it found with a minority of its cluster.
func (s situation) resumesAsMinority() bool {
	return s.resumed && !s.joinsOnly() && isMinority(names(s.Founders), s.members())
}

// minorityFellows returns the members of that minority.
func (s situation) minorityFellows() []state.Member {
	if !s.resumesAsMinority() {
		return nil
	}
	return slices.DeleteFunc(s.members(), func(m state.Member) bool { return s.Founders[m.Name] == nil })
}

// members returns the last that the disk knew of.
func (s situation) members() []state.Member {
	if len(s.disk.Members) > len(s.file.members) { // the file was last flushed before they joined
		return renamed(s.disk.Members, s.disk.Member, s.Name)
	}
	return renamed(s.file.members, s.disk.Member, s.Name)
}

// renamed returns a copy of the members, in which one has the name that it runs under now.
func renamed(members []state.Member, id uint64, name string) []state.Member {
	members = slices.Clone(members)
	if i := slices.IndexFunc(members, func(m state.Member) bool { return m.ID == id }); i >= 0 {
		members[i].Name = name
	}
	return members
}

func unsafeSettings(founders []string) error {
	return fmt.Errorf("on empty disks, the settings of %s would bootstrap a second cluster beside the other voters: "+
		"start with --initial-cluster-state existing there, or with every voter in --initial-cluster", strings.Join(founders, " and "))
}

// settingsIn maps the name of this replica, and of each member that says, to those with whom it would found.
func settingsIn(self NodeStatus, answers []answer) map[string][]string {
	told := map[string][]string{}
	for _, a := range append(slices.Clip(answers), answer{NodeStatus: self}) {
		if !a.inCluster() || a.Cluster == self.Cluster {
			told[a.Name] = a.WouldFoundWith
		}
	}
	return told
}

// isMinority reports whether there are founders, and the other voters are at least as many.
func isMinority(founders []string, members []state.Member) bool {
	others := slices.DeleteFunc(futureVoters(members), func(m state.Member) bool { return slices.Contains(founders, m.Name) })
	return len(founders) > 0 && len(others) >= len(founders)
}

// futureVoters returns the members that vote, or will once they have caught up.
func futureVoters(members []state.Member) []state.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return !m.MeantToVote() })
}

func isListed(members []state.Member, name string) bool {
	return slices.ContainsFunc(members, func(m state.Member) bool { return m.Name == name })
}

func wasReplaced(members []state.Member, name string) bool {
	hadPlace := func(h state.Holder) bool { return h.Name == name }
	return slices.ContainsFunc(members, func(m state.Member) bool { return slices.ContainsFunc(m.Formerly, hadPlace) })
}

func all(names []string, holds func(string) bool) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !holds(name) })
}
