package follow

// Which cluster a read replica belongs to is decided only by replicas that
// answer. Silence is no evidence: the voters may be paused or cut off, while an
// address that they once had leads to another store.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// clusterOfSeeds returns the cluster to which most seeds belong. A seed belongs
// to the cluster that answers there, and to any that lists it as a member or as one that was replaced.
// It must be of this store, if that is given.
func clusterOfSeeds(ctx context.Context, s *search, seeds []string, store state.StoreID) (uint64, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for _, url := range seeds {
		asking.Go(func() { s.report(ctx, url, 0, outcomes) })
	}
	places, anotherStore := map[uint64][]string{}, false
	for range seeds {
		var o outcome
		select {
		case o = <-outcomes:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		if o.err != nil {
			s.noteFailure(o.err)
			continue
		}
		_ = o.feed.conn.Close()
		s.noteAppointment(o.feed.answer)
		cluster, theirs := o.feed.conn.Remote.Cluster, o.feed.answer.Store
		if cluster == 0 {
			continue // it is not in one yet
		}
		if store != 0 && theirs != store {
			anotherStore = true
			s.noteFailure(fmt.Errorf("%s has store %v, and --store-id is %v", o.feed.address.URL, theirs, store))
			continue
		}
		listed := slices.Concat(o.feed.answer.Beside, o.feed.answer.Formerly)
		places[cluster] = slices.Concat(places[cluster], listed, []string{o.feed.address.URL})
		own := slices.DeleteFunc(slices.Clone(seeds), func(seed string) bool { return !peer.Overlap(places[cluster], []string{seed}) })
		if 2*len(own) > len(seeds) {
			return cluster, nil
		}
	}
	if len(places) == 0 && !anotherStore {
		return 0, fmt.Errorf("no replica in --follow is in a cluster yet, as while new voters start: %s", s.failures())
	}
	return 0, fmt.Errorf("no cluster has most of the addresses in --follow, so correct any that are outdated: %s", s.failures())
}

// successor returns the cluster that has taken the place of the one with these members, or zero. It has if it lists
// that one as replaced, and answers at most of the voters' addresses under those voters' names.
// A trial restore elsewhere has the same list.
func successor(ctx context.Context, network *peer.Network, own allegiance, members []state.Member) uint64 {
	voters := slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return m.Learner })
	found := make([]namesake, len(voters))
	var asking sync.WaitGroup
	for i, voter := range voters {
		asking.Go(func() { found[i] = namesakeOf(ctx, network, voter) })
	}
	asking.Wait()
	places := map[uint64]int{}
	for _, n := range found {
		places[n.Cluster]++
	}
	for _, n := range found {
		if n.hasReplaced(own) && 2*places[n.Cluster] > len(voters) {
			return n.Cluster
		}
	}
	return 0
}

// namesake is part of the status of whoever has a voter's address and name.
type namesake struct {
	Name     string
	Cluster  uint64
	Store    state.StoreID `json:",omitempty"`
	Founding *datadir.Founding
	Lineage  state.Lineage `json:",omitzero"`
}

// allegiance is what a read replica's disk belongs to.
type allegiance struct {
	cluster uint64
	// lineage is zero if it has no file.
	lineage state.Lineage
	store   state.StoreID
	// pinned is set if its settings name the store.
	pinned bool
}

// hasReplaced reports whether a read replica is to follow the namesake's cluster.
func (n namesake) hasReplaced(own allegiance) bool {
	// A backup from before the fourth version names no store, so one that was restored from such a backup may be any.
	unnamed := own.store == 0 || n.Store == 0 || n.Founding != nil && n.Founding.NewStore
	sameStore := n.Store == own.store || unnamed && !own.pinned
	if n.Cluster == own.cluster || !sameStore {
		return false
	}
	if own.lineage.Name.Cluster == 0 { // it has nothing to lose, but a cluster that was founded empty is another store
		return len(n.Lineage.Replaces) > 0
	}
	return own.lineage.Towards(n.Lineage) == state.Replaced
}

// namesakeOf returns the zero namesake if none answers. A voter that came as an heir
// may be a read replica again in the new cluster, and then has no status but its claim.
func namesakeOf(ctx context.Context, network *peer.Network, voter state.Member) namesake {
	for _, url := range voter.PeerURLs {
		for _, method := range []peer.Method{peer.CallNodeStatus, peer.CallClaim} {
			asking, cancel := context.WithTimeout(ctx, network.Stretch(peer.Address{URL: url}, handshakeTimeout, askTrips))
			reply, err := network.Inquire(asking, url, method)
			cancel()
			var standing namesake
			if err == nil && json.Unmarshal(reply, &standing) == nil && standing.Name == voter.Name {
				return standing
			}
			if !method.Lacked(err) {
				break
			}
		}
	}
	return namesake{}
}
