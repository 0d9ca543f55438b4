package join

// What must hold among accepted disks before a cluster is founded from one of them.

import (
	"context"
	"slices"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// outline returns the entries behind an accepted disk's contents. An earlier release does not say.
func (s Standing) outline() raftlog.Outline {
	if s.Outline != nil {
		return *s.Outline
	}
	return raftlog.Outline{Committed: raftlog.Position{Index: s.Contents.Index, Term: s.Contents.Term}}
}

// supersedes reports whether the disk has every saved write that another of its
// cluster, with other contents, may have.
func (s Standing) supersedes(other Standing) bool {
	ours, theirs := s.outline(), other.outline()
	return ours.Last() != theirs.Last() && ours.Covers(theirs) && !ours.ForksFrom(theirs)
}

// requireFellows refuses to leave out a member whose disk was accepted too, as a
// list of founders from before the cluster grew would.
func (j *Joiner) requireFellows(ctx context.Context, self Standing) error {
	members, _, err := j.store.Members()
	if err != nil || !self.Accepted {
		return err
	}
	founders := names(j.founders())
	leftOut := slices.DeleteFunc(members, func(m state.Member) bool { return slices.Contains(founders, m.Name) })
	for _, a := range j.survey(ctx, j.othersURLs(nil, leftOut)) {
		if a.Accepted && a.hasData() && a.Origin == self.Origin && !slices.Contains(founders, a.Name) {
			return notYetf("the founders' flags differ: the disk of %q was accepted too, and --initial-cluster does not list it here. "+
				"List it, or stop it to go on without its data", a.Name)
		}
	}
	return nil
}
