package store_test

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

// Promises: fork-8, fork-10.
func TestOnlyAPeerThatComparesQuarantinedDisksLetsAnEmptyReplicaServe(t *testing.T) {
	for version, refuses := range map[compat.Version]bool{compat.Fifth: true, compat.Sixth: false} {
		disk, err := storetest.Open(t, t.TempDir(), store.Retention{})
		storetest.Must(t, err)
		disk.SetScrutiny(store.Shown)
		disk.HearVersion(version)
		storetest.Equal(t, "refuses before its own comparison", disk.Distrusted(), refuses)
		disk.SetScrutiny(store.Compared)
		storetest.Equal(t, "refuses after it", disk.Distrusted(), false)
	}
}
