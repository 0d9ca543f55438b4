package join

import (
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// A step is what a start does next.
type step string

const (
	// stepRun goes on to the startup check and raft, as the disk has its cluster.
	stepRun step = "run"
	// stepWait decides again after a pause.
	stepWait step = "wait"
	// stepRefuse exits.
	stepRefuse step = "refuse"
	// stepStrand exits once the other voters have heard why.
	stepStrand step = "strand"
	// stepFound records a founding, this replica's own or a fellow founder's.
	stepFound step = "found"
	// stepYield sets the disk's data aside, for a fellow founder's.
	stepYield step = "yield"
	// stepApply asks a cluster for a place.
	stepApply step = "apply"
	// stepFollow makes the disk that of a read replica.
	stepFollow step = "follow"
)

// A decision is a step, with what that needs.
type decision struct {
	step step
	// why is the reason to wait, refuse, strand or yield.
	why error
	// cluster is founded as founding says, or is applied to through members.
	cluster  uint64
	founding *datadir.Founding
	members  []answer
}

func waitFor(why error) decision { return decision{step: stepWait, why: why} }

// decide says what a start does. It is pure, and decide_test.go has its table.
func decide(s situation) decision {
	if err := s.vetSettings(); err != nil {
		return decision{step: stepRefuse, why: err}
	}
	if s.disk.Cluster != 0 {
		return s.resume()
	}
	for _, a := range s.answers {
		if a.Founding != nil && state.Lists(a.Founding.Members, s.disk.Member) {
			return decision{step: stepFound, cluster: a.Cluster, founding: a.Founding}
		}
	}
	switch members := those(s.relevant(), answer.inCluster); {
	case len(members) > 0:
		return s.rejoin(members)
	case s.invited != nil:
		return waitFor(s.invited)
	case s.listening:
		return waitFor(notYetf("listening for a member of a cluster, before bootstrapping one"))
	case s.disk.Seed == nil && s.nobodyHasADisk():
		return decision{step: stepStrand, why: ErrStranded}
	}
	return s.found()
}

// vetSettings refuses settings under which a store could come to be founded twice.
func (s situation) vetSettings() error {
	if s.initialized() && s.stated == 0 {
		return fmt.Errorf("this disk is to bootstrap the store %[1]v: give every replica --store-id %[1]v, "+
			"so that an empty disk bootstraps no other", s.storeID())
	}
	return s.requireNoMinority()
}

// resume holds back a disk whose cluster has been contested, while it listens for the
// survivor. If that calls, it holds it for good: a later silence may be only a restart.
func (s situation) resume() decision {
	switch {
	case s.disk.Contested && s.survivor != "":
		return waitFor(notYetf("this cluster was bootstrapped empty, and %s has the data of an earlier one. %s",
			s.survivor, contestAdvice))
	case s.disk.Contested && s.listening:
		return waitFor(nil)
	}
	return decision{step: stepRun}
}

// relevant leaves out the answers of other stores than the one that the settings state, and of clusters that this disk is to replace.
func (s situation) relevant() []answer {
	return those(s.answers, func(a answer) bool { return !s.foreign(a) && !s.disk.Regions.Replaced(a.Cluster) })
}

func (s situation) foreign(a answer) bool {
	return s.stated != 0 && a.Store != s.stated && (a.inCluster() || a.Store != 0)
}

// rejoin chooses among the clusters of these members.
func (s situation) rejoin(members []answer) decision {
	if s.recovering() && s.disk.Seed.Contents != (datadir.Contents{}) {
		return waitFor(notYetf("this disk was restored or accepted, but %q still runs in cluster %x: "+
			"to bootstrap a new cluster, "+
			"stop it and do the same to its disk; to join that one, move this data directory away", members[0].Name, members[0].Cluster))
	}
	own, err := s.ownCluster(members)
	if err != nil {
		return waitFor(err)
	}
	if s.follows(own) && s.listening {
		return waitFor(notYetf("listening for a cluster in which this replica votes, before following one"))
	}
	if s.follows(own) && wouldDesert(s.former, own[0]) {
		return waitFor(notYetf("its quarantined disk is a member's of cluster %x, which does not answer, and cluster %x "+
			"has not taken that one's places: to follow it, move this data directory away", s.former.Cluster, own[0].Cluster))
	}
	if s.follows(own) {
		if err := s.requireVotedIn(own[0]); err != nil {
			return waitFor(err)
		}
		return decision{step: stepFollow, cluster: own[0].Cluster, members: own}
	}
	return decision{step: stepApply, cluster: own[0].Cluster, members: own}
}

// nobodyHasADisk reports whether every voter is known to be blank or in doubt, with something to accept.
func (s situation) nobodyHasADisk() bool {
	answers := s.relevant()
	switch {
	case slices.ContainsFunc(answers, func(a answer) bool { return a.hasData() && !a.Accepted }):
		return false // the operator has chosen a backup
	case slices.ContainsFunc(answers, func(a answer) bool { return a.Stranded }):
		return true
	case !s.hasDoubted:
		return false
	}
	voters := s.former.Members
	if len(voters) == 0 {
		voters = asMembers(s.Founders)
	}
	accounted := slices.Clone(s.PeerURLs)
	for _, a := range answers {
		accounted = append(accounted, a.url)
	}
	return !slices.ContainsFunc(voters, func(m state.Member) bool {
		isSelf := m.ID != 0 && m.ID == s.former.Member
		return !m.Learner && !isSelf && !peer.Overlap(m.PeerURLs, accounted)
	})
}
