package backup

import (
	"testing"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestRestoreFinishesAJob(t *testing.T) {
	r := restore(t, saved(t, sample(t, "swapline-3")), Options{})
	storetest.BeginDeletion(t, r.Handle)
	path := saved(t, r.backup())
	status, err := Inspect(t.Context(), path, false)
	if check(t, err); status.Keys != 1004 {
		t.Errorf("the backup shows %d keys", status.Keys)
	}
	for _, opts := range []Options{{KeepRevision: true}, {BumpRevision: 1000}} {
		storetest.WantDeletionDone(t, restore(t, path, opts).Handle)
	}
}
