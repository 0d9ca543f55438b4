package join

// Voters that are rolled back to before a restore serve an earlier cluster of the store, without the writes since.
// A replica of the later cluster finds them in its voters' places. If they do not list its cluster as replaced,
// it stops them until an operator has chosen.
//
// Founders therefore list the cluster of each read replica that they hear, which tells them while they listen.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// lineage returns that of the cluster that answered. It is zero if the replica has no file of it yet.
func (a answer) lineage() state.Lineage {
	if a.Newest < compat.Sixth { // such a build tells of no list
		return state.Lineage{Name: epoch.Name{Cluster: a.Cluster}}
	}
	return a.Lineage
}

// succession says what a disk of this store and lineage is to the cluster that answered.
func (a answer) succession(store state.StoreID, own state.Lineage) state.Succession {
	theirs := a.lineage()
	if store == 0 || a.Store != store || own.Name.Cluster == 0 || theirs.Name.Cluster == 0 {
		return state.Undecided
	}
	return own.Towards(theirs)
}

// rivalsAmong returns the answers of each cluster that does not list this one, and has taken its voters' names and
// addresses: at least half of them, or enough for a majority of its own. Fewer may be disks that are out of date.
func rivalsAmong(answers []answer, store state.StoreID, own state.Lineage, voters []state.Member) []answer {
	rivals := map[uint64]bool{}
	for _, a := range answers {
		if a.succession(store, own) != state.Rivals {
			continue
		}
		taken := placesTaken(answersOf(a.Cluster, answers), voters)
		theirVoters := Roster{Members: a.Members}.voters()
		if taken > 0 && (2*taken >= len(voters) || 2*taken > len(theirVoters)) {
			rivals[a.Cluster] = true
		}
	}
	return those(answers, func(a answer) bool { return rivals[a.Cluster] })
}

// placesTaken counts the voters at whose address one of these replicas has answered, under that voter's name.
func placesTaken(answers []answer, voters []state.Member) int {
	names := map[string]bool{}
	for _, a := range answers {
		for _, m := range a.placesOf([]state.Member{{Name: a.Name, PeerURLs: []string{a.url}}}, voters) {
			names[m.Name] = true
		}
	}
	return len(names)
}

// stopRivals tells each rival among these answers of this disk. It returns the answers of the clusters
// that this rule says nothing about, which may still have been founded empty by mistake.
func (s *sentry) stopRivals(ctx context.Context, answers []answer, voters []state.Member) (undecided []answer) {
	store, own := s.store.StoreID(), s.store.Lineage()
	decided, notices := map[uint64]bool{}, map[string]contest{}
	for _, a := range rivalsAmong(answers, store, own, voters) {
		decided[a.Cluster] = true
		notices[a.url] = s.noticeOfRivalry(a, own)
		s.contests.Do(func() {
			s.logger.Error("another cluster of this store has the voters' places and has not replaced this one, "+
				"so it is told to stop: see docs/operate/runbooks/two-clusters.md", "other", hexID(a.Cluster), "at", a.url)
		})
	}
	s.tell(ctx, notices)
	for _, a := range answers {
		if a.succession(store, own) == state.Replaced {
			decided[a.Cluster] = true
		}
	}
	return those(answers, func(a answer) bool { return !decided[a.Cluster] })
}

// StopRival tells the member at a URL of this disk, whatever places its cluster has, and returns that one's lineage.
// It is zero if no member of that cluster answers. The member stops unless its cluster has replaced this one.
func (s *sentry) StopRival(ctx context.Context, url string, cluster uint64) (theirs state.Lineage) {
	for _, a := range answersOf(cluster, s.survey(ctx, []string{url})) {
		s.tell(ctx, map[string]contest{url: s.noticeOfRivalry(a, s.store.Lineage())})
		theirs = a.lineage()
	}
	return theirs
}

func (s *sentry) noticeOfRivalry(to answer, own state.Lineage) contest {
	return contest{Cluster: to.Cluster, Survivor: s.title(), Lineage: own, Mark: s.mark(own)}
}

// mark describes this disk to the operator of a rival.
func (s *sentry) mark(own state.Lineage) datadir.Mark {
	view := s.store.Backend.Pin()
	defer view.Release()
	return datadir.Mark{Name: own.Name, Foreign: true, Replica: s.Name, Revision: view.Mark().Revision, URLs: s.PeerURLs}
}

// hearRival stops this member over a replica of another cluster. It goes by its own file,
// since an operator may have chosen since that replica asked.
func (s *starter) hearRival(got contest) error {
	own := s.store.Lineage()
	if own.Name.Cluster == 0 || got.Store != s.store.StoreID() || got.Lineage.Towards(own) != state.Rivals {
		return nil
	}
	return s.store.AddMarks(got.Mark)
}

// introduce tells the restored and accepted disks among these answers which cluster this read replica is of.
func (o *Outpost) introduce(ctx context.Context, answers []answer) {
	own, notices := o.store.Lineage(), map[string]contest{}
	for _, a := range answers {
		if a.hasData() && a.Newest >= compat.Sixth && own.Name.Cluster != 0 {
			notices[a.url] = contest{Disk: a.ID, Lineage: own}
		}
	}
	o.tell(ctx, notices)
}

// heardClusters has the clusters that read replicas have named to a founder, with their stores.
type heardClusters struct {
	mu     sync.Mutex
	stores map[epoch.Name]state.StoreID
}

func (h *heardClusters) add(store state.StoreID, lineage state.Lineage) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stores == nil {
		h.stores = map[epoch.Name]state.StoreID{}
	}
	for _, name := range lineage.Names() {
		h.stores[name] = store
	}
}

func (h *heardClusters) all() map[epoch.Name]state.StoreID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.stores)
}

// replaces returns the clusters of its store that a founder has heard of. Data that names no store may be of any.
func (s situation) replaces() (names []epoch.Name) {
	for name, store := range s.clusters {
		if store == s.storeID() || s.storeID() == 0 {
			names = append(names, name)
		}
	}
	return names
}

// replacedBy returns the clusters that any of the founders has heard of.
func replacedBy(founders []NodeStatus) (names []epoch.Name) {
	for _, f := range founders {
		names = append(names, f.Replaces...)
	}
	slices.SortFunc(names, func(a, b epoch.Name) int {
		return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.ID, b.ID))
	})
	return slices.Compact(names)
}
