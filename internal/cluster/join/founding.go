package join

import (
	"context"
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/store"
)

// found starts a cluster if every founder is free to, and this is the one to
// decide: the first by name of those with the most advanced contents.
func (j *Joiner) found(ctx context.Context, answers []answer) error {
	self, err := j.standing()
	if err != nil {
		return err
	}
	if !self.MayFound {
		return j.whyNotFounding(self)
	}
	members := asMembers(j.founders())
	founders, err := gather(self, names(j.founders()), answers)
	if err != nil {
		return err
	}
	for _, s := range founders {
		if knows, needed := s.Newest, j.store.Version(); knows < needed { // it would never hear of the founding
			return notYetf("the build of %q knows cluster versions up to %d, and this disk is from version %d: upgrade it", s.Name, knows, needed)
		}
	}
	if err := j.requireFellows(ctx, self); err != nil {
		return err
	}
	best, err := choose(founders)
	outdone := func(s Standing) bool { return s.hasData() && s.Contents != best.Contents }
	switch {
	case err != nil:
		return err
	case outdone(self):
		blank := &datadir.Identity{Seed: &datadir.Seed{Peers: j.store.Identity().Seed.Peers}}
		return &store.Doubt{Reason: fmt.Sprintf("founder %q has newer data", best.Name), Successor: blank}
	case best.ID != self.ID || slices.ContainsFunc(founders, outdone):
		return notYetf("waiting for %q to found the cluster", best.Name)
	}
	founding := &datadir.Founding{Members: members, Contents: best.Contents, Version: compat.Newest, At: middleClock(founders)}
	for i, s := range founders {
		members[i].ID, members[i].Claim, members[i].ClientURLs = s.ID, s.ID, s.ClientURLs
		founding.Version = min(founding.Version, s.Newest)
	}
	if self.Raise && self.hasData() {
		if err := requireNoClockBehind(founders, founding.At); err != nil {
			return err
		}
		seed := j.store.Identity().Seed
		if founding.Revision, err = (raise{kept: self.Revision, bump: seed.Bump, ahead: seed.Ahead}).firstRevision(founding.At); err != nil {
			return err
		}
	}
	return j.becomeFounder(datadir.NewID(), founding)
}

func (j *Joiner) whyNotFounding(self Standing) notYet {
	if j.lacksFounders() {
		return notYetf("this disk was restored or accepted, and nothing says with whom it founds a cluster: list every voter in --initial-cluster")
	}
	obstacle := notYet{reason: "no peer that answers belongs to a cluster, and this replica may not found one", majorityLost: self.HasDoubted}
	if len(j.store.Identity().Members) > 0 && !self.HasDoubted {
		obstacle.reason += ", since a member of one has called it or answered it: to start with no data, move its data directory away"
		obstacle.majorityLost = true
	}
	return obstacle
}

// gather returns the standing of each founder, if all are free to found on the same terms.
func gather(self Standing, names []string, answers []answer) (founders []Standing, err error) {
	answers = append(answers, answer{Standing: self})
	for _, name := range names {
		i := slices.IndexFunc(answers, func(a answer) bool { return a.Name == name })
		switch {
		case i < 0:
			return nil, notYetf("founding needs every member, and %q has not answered", name)
		case answers[i].Listening:
			return nil, notYetf("%q has only just started", name)
		case !answers[i].MayFound:
			return nil, notYetf("%q has been in a cluster, or was started with --initial-cluster-state existing", name)
		case answers[i].Charter != self.Charter:
			return nil, notYetf("the founders' flags differ: %q has %s, and this replica %s", name, answers[i].Charter, self.Charter)
		}
		if slices.ContainsFunc(founders, func(s Standing) bool { return s.ID == answers[i].ID }) {
			return nil, notYetf("%q has the ID of another founder, as its disk is a copy: move its data directory away", name)
		}
		founders = append(founders, answers[i].Standing)
	}
	return founders, nil
}

// choose returns the founder whose contents the cluster starts from. Every
// founder reaches the same verdict, so none gives up its data for a cluster that
// another refuses to found.
func choose(founders []Standing) (Standing, error) {
	best := slices.MaxFunc(founders, func(a, b Standing) int { return a.Contents.Compare(b.Contents) })
	if !best.hasData() && slices.ContainsFunc(founders, func(s Standing) bool { return s.HasDoubted || s.Accepted }) {
		// An empty cluster would deny all that was saved.
		return best, notYetf("every accepted disk is empty or damaged: restore a backup, or move each data directory away to start with no data")
	}
	for _, s := range founders {
		switch {
		case !best.hasData() && s.Survivor != "":
			return best, notYetf("the read replica %s has the data of a store with these names and addresses: restore a backup, or a copy of its storage file; "+
				"to start with no data, stop that store's read replicas and restart the founders, or give those another --initial-cluster-token", s.Survivor)
		case !s.hasData():
		case s.Raise != best.Raise:
			return best, notYetf("only one of %q and %q was restored or accepted with --keep-revision: do it again, alike", best.Name, s.Name)
		case s.Contents == best.Contents:
		case !s.Accepted || !best.Accepted:
			return best, notYetf("%q has revision %d and %q revision %d, with different data: restore every founder from one backup, with the same flags",
				best.Name, best.Revision, s.Name, s.Revision)
		case s.Origin != best.Origin: // terms and indexes say nothing across clusters
			return best, notYetf("%q has the data of cluster %x at revision %d, and %q that of cluster %x at revision %d: "+
				"move away each data directory of the cluster that you do not want, and accept an empty one in its place",
				best.Name, best.Origin, best.Revision, s.Name, s.Origin, s.Revision)
		case s.Disputed || best.Disputed: // the longer log may be on the wrong state
			return best, notYetf("%q and %q have different data, and their cluster was in dispute, so either may be wrong: "+
				"keep the most advanced disk of the right side, move the other data directories away, and accept empty ones in their place", best.Name, s.Name)
		case !best.supersedes(s):
			return best, notYetf("%q at revision %d and %q at revision %d may each have writes that the other lacks: "+
				"move away the data directory that you do not want, and accept an empty one in its place", best.Name, best.Revision, s.Name, s.Revision)
		}
	}
	return best, requireClaimsMet(best, founders)
}

// becomeFounder records the founding. A founder without the founding contents
// stays blank: it cannot be elected, and its first leader sends it a file.
func (j *Joiner) becomeFounder(cluster uint64, founding *datadir.Founding) error {
	j.logger.Info("founding a cluster", "cluster", hexID(cluster), "member", hexID(j.store.Identity().Member), "members", len(founding.Members))
	return j.store.UpdateIdentity(func(id *datadir.Identity) {
		var contents datadir.Contents
		if id.Seed != nil {
			contents = id.Seed.Contents
		}
		*id = datadir.Identity{
			Member: id.Member, Cluster: cluster, Since: founding.Contents.Index + 1,
			Members: founding.Members, Founding: founding, Genesis: contents == founding.Contents,
		}
	})
}

// writeGenesis puts a recorded founding into the storage file. A crash at any
// point leaves it to be done again.
func (j *Joiner) writeGenesis(ctx context.Context) error {
	id := j.store.Identity()
	if !id.Genesis {
		return nil
	}
	cluster, err := j.store.FileCluster()
	if err == nil && cluster != id.Cluster {
		err = j.store.Applier.Found(id.Cluster, id.Founding.Members, id.Founding.Revision, id.Founding.Version)
	}
	if err == nil {
		err = j.store.Backend.Flush(ctx)
	}
	if err == nil {
		err = j.store.AlignLog()
	}
	if err != nil {
		return fmt.Errorf("write the founding: %w", err)
	}
	return j.store.UpdateIdentity(func(id *datadir.Identity) { id.Genesis = false })
}
