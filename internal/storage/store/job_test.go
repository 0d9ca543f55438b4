package store_test

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// A disk that an operator accepts may have stopped between two steps.
func TestFoundingFinishesAJob(t *testing.T) {
	members := []state.Member{{ID: 1}}
	for _, revision := range []int64{0, 1 << 40} {
		disk := storetest.Found(t, store.Retention{}, members...)
		storetest.BeginDeletion(t, disk.Backend)
		storetest.Must(t, disk.Applier.Found(storetest.Cluster+1, members, revision, compat.Newest))
		storetest.WantDeletionDone(t, disk.Backend)
	}
}
