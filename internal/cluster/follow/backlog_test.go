package follow

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func entryAt(index, term uint64) []*raftpb.Entry {
	return []*raftpb.Entry{{Index: &index, Term: &term}}
}

func TestASearchOffersTheLastEntryReceived(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	f := New(Options{Store: disk.Store, Metrics: prometheus.NewRegistry()})
	disk.Append(entryAt(2, 3), nil)
	f.received.Store(2)
	offered := f.newSearch().request.History
	last := epoch.TermBoundary{Index: offered.Last, Term: offered.Newest().Term}
	storetest.Equal(t, "the entry to compare", last, epoch.TermBoundary{Index: 2, Term: 3})
}

// The old feed goes on delivering while a search runs, so the new upstream has not seen all that it repeats.
func TestAFeedThatRepeatsAnIndexInAnotherTermIsLeft(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	s := &session{Follower: New(Options{Store: disk.Store, Metrics: prometheus.NewRegistry()})}
	storetest.Must(t, s.take(t.Context(), entryAt(2, 2)))
	storetest.Must(t, s.take(t.Context(), entryAt(2, 2)))
	if s.take(t.Context(), entryAt(2, 3)) == nil {
		t.Error("another history's entry passed for one that was seen before")
	}
}

// Or a voter that replays a long write would pass on no keep-alive for a read replica that has that write.
func TestAVoterVouchesForCommittedEntriesThatItHasYetToApply(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	disk.Append(append(entryAt(2, 2), entryAt(3, 2)...), &raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(2))})
	storetest.Equal(t, "a committed entry", verdictOn(disk, 3, epoch.Entry(2, 2, 0)) == shared, true)
	storetest.Equal(t, "one that may be replaced", verdictOn(disk, 3, epoch.Entry(3, 2, 0)) == shared, false)
	storetest.Equal(t, "another term's", verdictOn(disk, 3, epoch.Entry(2, 3, 0)) == shared, false)
}
