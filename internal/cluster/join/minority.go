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

// VetGrowth refuses a change that adds a voter, if that leaves members who could
// found a cluster by themselves without a majority. It asks every member.
func (j *Joiner) VetGrowth(ctx context.Context, change state.MemberChange) error {
	if change.Kind != state.MemberAdd && change.Kind != state.MemberPromote {
		return nil
	}
	members, err := j.namedMembers()
	if err != nil {
		return err
	}
	after := slices.Clone(members)
	if i := slices.IndexFunc(after, func(m state.Member) bool { return m.ID == change.ID }); i >= 0 {
		after[i].Learner = false
	} else if change.Kind == state.MemberAdd {
		after = append(after, change.Member)
	}
	if len(futureVoters(after)) == len(futureVoters(members)) {
		return nil
	}
	told, err := j.settingsOf(ctx, members)
	if err != nil {
		return err
	}
	for _, founders := range told {
		// A founder that does not answer may have the same settings.
		agrees := func(name string) bool {
			theirs, answered := told[name]
			return slices.Equal(theirs, founders) || !answered && isListed(after, name)
		}
		if isMinority(founders, after) && all(founders, agrees) {
			return status.Errorf(codes.FailedPrecondition, "swapline: %s, and then try again", unsafeSettings(founders))
		}
	}
	return nil
}

// vetSettings fails if this replica is one of a minority that is seen to be able to found.
func (j *Joiner) vetSettings(ctx context.Context) error {
	founders, id := names(j.Founders), j.store.Identity()
	members, err := j.namedMembers()
	if len(id.Members) > len(members) { // the file was last flushed before they joined
		members = slices.Clone(id.Members)
	}
	switch restoredWith := names(j.founders()); {
	case id.Seed != nil && isMinority(restoredWith, asMembers(j.Founders)) && !j.Unlisted:
		return fmt.Errorf("this disk was restored to found a cluster of %s, and the other voters of --initial-cluster could found a second beside it: "+
			"restore again with all of %s, or start with the restore's --initial-cluster", strings.Join(restoredWith, " and "), strings.Join(founders, ", "))
	case err != nil || j.Existing:
		return err
	case id.Seed != nil:
		if isMinority(founders, asMembers(j.founders())) {
			return unsafeSettings(founders)
		}
	case id.Cluster != 0 && isMinority(founders, members):
		told, err := j.settingsOf(ctx, slices.DeleteFunc(members, func(m state.Member) bool { return !slices.Contains(founders, m.Name) }))
		if err == nil && all(founders, func(name string) bool { return slices.Equal(told[name], founders) }) {
			return unsafeSettings(founders)
		}
		return err
	}
	return nil
}

// namedMembers returns the members, with this replica under the name that it has now.
func (j *Joiner) namedMembers() ([]state.Member, error) {
	known, err := j.roster()
	members := slices.Clone(known.Members)
	if i := slices.IndexFunc(members, func(m state.Member) bool { return m.ID == j.store.Identity().Member }); i >= 0 {
		members[i].Name = j.Name
	}
	return members, err
}

func unsafeSettings(founders []string) error {
	return fmt.Errorf("on empty disks, the settings of %s would found a second cluster beside the other voters: "+
		"start with --initial-cluster-state existing there, or with every voter in --initial-cluster", strings.Join(founders, " and "))
}

// settingsOf maps the name of this replica, and of each member that says, to those with whom it would found.
func (j *Joiner) settingsOf(ctx context.Context, members []state.Member) (map[string][]string, error) {
	self, err := j.standing()
	told := map[string][]string{}
	answers := j.survey(ctx, j.othersURLs(nil, members))
	for _, a := range append(answers, answer{Standing: self}) {
		if !a.inCluster() || a.Cluster == self.Cluster {
			told[a.Name] = a.WouldFoundWith
		}
	}
	return told, err
}

// isMinority reports whether there are founders, and the other voters are at least as many.
func isMinority(founders []string, members []state.Member) bool {
	others := slices.DeleteFunc(futureVoters(members), func(m state.Member) bool { return slices.Contains(founders, m.Name) })
	return len(founders) > 0 && len(others) >= len(founders)
}

// futureVoters returns the members that vote, or will once they have caught up.
func futureVoters(members []state.Member) []state.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return m.Learner && !m.WantsVote })
}

func isListed(members []state.Member, name string) bool {
	return slices.ContainsFunc(members, func(m state.Member) bool { return m.Name == name })
}

func all(names []string, holds func(string) bool) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !holds(name) })
}
