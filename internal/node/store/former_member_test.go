package store_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestAFormerMemberDropsOnlyWhatItDoesNotKnowToBeCommitted(t *testing.T) {
	for _, commit := range []uint64{1, 4, 6} {
		d := storetest.Found(t, store.Retention{}, self)
		logPuts(d, 2, 6, 2)
		d.Log.Append(nil, &raftpb.HardState{Term: new(uint64(2)), Commit: &commit})
		must(t, d.Log.Sync())
		must(t, d.UpdateIdentity(func(id *datadir.Identity) { id.WasMember = true }))
		for range 2 {
			var err error
			d, err = reopen(t, d)
			must(t, err)
			storetest.Equal(t, "last index", d.LastIndex(), commit)
		}
	}
}
