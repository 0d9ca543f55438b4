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
	check(t, err)
	want, err := Inspect(t.Context(), saved(t, restore(t, path, Options{KeepRevision: true}).backup()), false)
	if check(t, err); status.Keys != want.Keys || status.Revision != want.Revision || status.Revision != r.Mark().Revision+1 {
		t.Errorf("the backup shows %+v, and its restore has %+v", status, want)
	}
	for _, opts := range []Options{{KeepRevision: true}, {BumpRevision: 1000}} {
		storetest.WantDeletionDone(t, restore(t, path, opts).Handle)
	}
}
