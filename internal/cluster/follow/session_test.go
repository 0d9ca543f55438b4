package follow

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestOldEntriesOfAFeedLeaveMemory(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	s := &session{Follower: New(Options{Store: disk.Store, Metrics: prometheus.NewRegistry()})}
	first := s.received.Load() + 1
	// Even empty entries take room, and these take several times what the log keeps.
	entries := make([]*raftpb.Entry, 200_000)
	for i := range entries {
		entries[i] = &raftpb.Entry{Index: new(first + uint64(i)), Term: new(uint64(2))}
	}
	storetest.Must(t, s.take(t.Context(), entries))
	storetest.Must(t, disk.SyncLog(t.Context()))
	storetest.Equal(t, "the first entry is only on disk", disk.Log.OnDiskOnly(first), true)
}
