package join

// Addresses pass from one store to another, and a cluster keeps dialling a member
// that is gone. So that a cluster answers, or invites, does not make it this
// disk's. The disk's settings, or the disk that it has set aside, must describe it.
// A store ID does so outright. The rest then only chooses between two clusters of one store.

import (
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// usualToken is the token of a replica that was given none.
const usualToken = "etcd-cluster"

// given reports whether a token says anything. An added member needs none.
func given(token string) bool { return token != "" && token != usualToken }

// tokensDiffer reports whether two replicas were told that they are of different stores.
func tokensDiffer(a, b string) bool { return given(a) && given(b) && a != b }

// tokensAgree reports whether they were told that they are of one.
func tokensAgree(a, b string) bool { return given(a) && a == b }

// evidence is the reason to take a cluster for this disk's, the strongest last.
type evidence int

const (
	noEvidence evidence = iota
	// listsItsPeers is not enough: it may have lost those members, and their addresses with this one.
	listsItsPeers
	// hasItsStore: it has the store ID that the settings state.
	hasItsStore
	// hasItsSeeds: it has most of the addresses in a read replica's --follow.
	hasItsSeeds
	// hasItsPlace: it has a place under this replica's name, or one that nobody has held.
	hasItsPlace
	// hasItsPeers: another member has the name and address that the settings give it, and answers or shares the token.
	hasItsPeers
	// hadItsDisk: the disk that was set aside belongs to it.
	hadItsDisk
)

// ownCluster returns the answers of the one cluster that this disk may join.
func (s situation) ownCluster(members []answer) ([]answer, error) {
	best, strongest := s.likeliest(members)
	if strongest == noEvidence {
		return nil, notYetf("%q at %s belongs to cluster %x, which this replica's --name, --initial-cluster and --initial-cluster-token do not describe: "+
			"to join it, list its members in --initial-cluster and set --initial-cluster-state existing; "+
			"if it is another store, remove this address from its members, and its addresses from --initial-cluster", best.Name, best.url, best.Cluster)
	}
	if strongest == listsItsPeers {
		return nil, notYet{majorityLost: true, reason: fmt.Sprintf("cluster %x, of %q at %s, lists replicas of --initial-cluster, but none of them answers as its member: "+
			"to join it, list its current members there; if it is another store, remove their addresses from its members", best.Cluster, best.Name, best.url)}
	}
	for _, a := range members {
		if a.Cluster != best.Cluster && s.evidenceFor(a, members) == strongest {
			return nil, notYetf("%q belongs to cluster %x and %q to cluster %x, and --initial-cluster fits both: stop the one that you do not want",
				best.Name, best.Cluster, a.Name, a.Cluster)
		}
	}
	return answersOf(best.Cluster, members), nil
}

// likeliest returns the answer with the strongest evidence. There must be one.
func (s situation) likeliest(members []answer) (best answer, strongest evidence) {
	best = members[0]
	for _, a := range members {
		if e := s.evidenceFor(a, members); e > strongest {
			best, strongest = a, e
		}
	}
	return best, strongest
}

// clusterToFollow is ownCluster for a disk that starts as a read replica's. That needs no place, so a store ID alone
// would let it follow a trial restore. It returns no answers, and no error, while nothing describes any cluster.
func (s situation) clusterToFollow() ([]answer, error) {
	members := those(s.relevant(), answer.inCluster)
	if len(members) == 0 {
		return nil, nil
	}
	best, strongest := s.likeliest(members)
	claimants := those(members, func(a answer) bool {
		return a.Cluster != best.Cluster && s.inherits(a.Members) && !tokensDiffer(a.Token, s.Token)
	})
	switch {
	case strongest < hasItsSeeds && s.ofSeeds != 0:
		return nil, notYetf("cluster %x has the addresses in --follow, but another --initial-cluster-token: "+
			"to follow it, give this replica its token or its --store-id", s.ofSeeds)
	case strongest < hasItsSeeds:
		return nil, nil
	case strongest == hasItsPlace && s.ofSeeds != 0 && s.ofSeeds != best.Cluster && !s.hadASeed(best):
		// An operator may have pointed it at a restore of that cluster.
		return nil, notYetf("cluster %x has the addresses in --follow, but cluster %x lists this replica as a voter: "+
			"correct --follow, or stop that cluster", s.ofSeeds, best.Cluster)
	case strongest == hasItsSeeds && len(claimants) > 0:
		return nil, notYetf("cluster %x has the addresses in --follow, but cluster %x lists this replica as a voter: "+
			"correct --follow, give it --store-id, or remove it from that cluster", best.Cluster, claimants[0].Cluster)
	}
	if err := s.requireVotedIn(best); err != nil {
		return nil, err
	}
	return s.ownCluster(members)
}

func answersOf(cluster uint64, answers []answer) []answer {
	return those(answers, func(a answer) bool { return a.Cluster == cluster })
}

// evidenceFor weighs one of the answers of a survey.
func (s situation) evidenceFor(a answer, survey []answer) evidence {
	named := func(h state.Holder) bool { return h.Name != s.Name && peer.Overlap(s.founders()[h.Name], h.PeerURLs) }
	listed := func(m state.Member) bool { // an heir stands for those whose place it has
		return named(state.Holder{Name: m.Name, PeerURLs: m.PeerURLs}) || slices.ContainsFunc(m.Formerly, named)
	}
	isPeer := listed(state.Member{Name: a.Name, PeerURLs: []string{a.url}}) || slices.ContainsFunc(Roster{Members: a.Members}.only(a.ID), listed)
	listsPeers := slices.ContainsFunc(a.Members, listed)
	switch {
	case a.Cluster == s.former.Cluster:
		return hadItsDisk
	case isPeer && s.joinsOnly(): // only founders have ever had to agree on a token
		return hasItsPeers
	case tokensDiffer(a.Token, s.Token) && s.stated == 0:
		return noEvidence
	case isPeer || listsPeers && tokensAgree(a.Token, s.Token):
		return hasItsPeers
	case s.settingsLeadTo(a) && slices.ContainsFunc(s.placesIn(a, survey), s.fits), s.hasRoleIn(a):
		return hasItsPlace
	case a.Cluster == s.ofSeeds && (s.stated != 0 || !s.tokenRulesOut(a.Cluster)):
		return hasItsSeeds
	case s.stated != 0: // no other store's answer comes here
		return hasItsStore
	case listsPeers:
		return listsItsPeers
	}
	return noEvidence
}

// hasRoleIn reports whether a cluster lists this replica, whose settings let it follow any other, and those
// settings bear that out. They may name no address that the cluster still has, since a replacement frees just those.
func (s situation) hasRoleIn(a answer) bool {
	isSelf := func(m state.Member) bool { return m.Name == s.Name && peer.Overlap(m.PeerURLs, s.PeerURLs) }
	if s.Region != "" && s.stated != 0 && slices.ContainsFunc(a.Members, isSelf) {
		return true
	}
	return s.inherits(a.Members) &&
		(s.stated != 0 || tokensAgree(a.Token, s.Token) || s.hadASeed(a) || a.Cluster == s.ofSeeds)
}

// hadASeed reports whether a cluster has, or once had, an address in --follow.
func (s situation) hadASeed(a answer) bool {
	isSeed := func(h state.Holder) bool { return peer.Overlap(h.PeerURLs, s.Seeds) }
	return slices.ContainsFunc(a.Members, func(m state.Member) bool {
		return peer.Overlap(m.PeerURLs, s.Seeds) || slices.ContainsFunc(m.Formerly, isSeed)
	})
}

// tokenRulesOut reports whether members of a cluster have answered with another token, and none with this replica's.
// An added member may have none.
func (s situation) tokenRulesOut(cluster uint64) bool {
	members := answersOf(cluster, s.answers)
	return slices.ContainsFunc(members, func(a answer) bool { return tokensDiffer(a.Token, s.Token) }) &&
		!slices.ContainsFunc(members, func(a answer) bool { return tokensAgree(a.Token, s.Token) })
}

// wouldDesert reports whether a replica was a member of another cluster, which may only be down.
// A trial restore has that one's store ID and lists it as replaced, but has neither its voters nor its standby.
func wouldDesert(former datadir.Identity, a answer) bool {
	if former.Cluster == 0 || former.Cluster == a.Cluster || former.ReadReplica {
		return false
	}
	holders := slices.Clone(a.Members)
	for _, m := range a.Members {
		for _, h := range m.Formerly {
			holders = append(holders, state.Member{Name: h.Name, PeerURLs: h.PeerURLs})
		}
	}
	hasMost := func(places []state.Member) bool { return 2*len(a.placesOf(holders, places)) > len(places) }
	regions := former.Regions
	return !hasMost(Roster{Members: former.Members}.voters()) &&
		!hasMost(regions.Standby.Replicas) && !hasMost(regions.Primary.Replicas)
}

// placesIn returns the member that a cluster lists at this replica's address. As it
// may know the address by another name, those are otherwise all that have not answered.
func (s situation) placesIn(a answer, survey []answer) []state.Member {
	if i := slices.IndexFunc(a.Members, func(m state.Member) bool { return peer.Overlap(m.PeerURLs, s.PeerURLs) }); i >= 0 {
		return a.Members[i : i+1]
	}
	return slices.DeleteFunc(slices.Clone(a.Members), func(m state.Member) bool {
		return slices.ContainsFunc(survey, func(other answer) bool { return other.ID == m.ID })
	})
}

// fits reports whether a place can be meant for this replica. One with no name was added, and has yet to serve.
func (s situation) fits(place state.Member) bool {
	return place.Name == "" && s.Existing || place.Name == s.Name && s.former.Cluster == 0
}

// settingsLeadTo reports whether the settings point to the cluster that gave this answer, and to
// no other, although they name none of its members. Stores often use the same names.
func (s situation) settingsLeadTo(a answer) bool {
	others := s.othersURLs(s.founders())
	return tokensAgree(a.Token, s.Token) || s.Existing && (len(others) == 0 || peer.Overlap(others, []string{a.url}))
}
