package write

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// No replica here ever finds the write's fate, and the job does not end.
func TestJobsDoNotProlongTheSearchForAWritesFate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &hop{propose: func(command state.Command) state.Result {
			if command.Closes() {
				return state.Result{}
			}
			return state.Result{Err: route.ErrUnknown}
		}}
		follower := unshown((&hop{next: unshown(leader.path(t))}).path(t))
		follower.NoteJob(1)
		began := time.Now()
		storetest.Equal(t, "the answer", follower.Commit(t.Context(), storetest.Put(1)).Err, route.ErrUnknown)
		if took := time.Since(began); took > follower.limit()+time.Second {
			t.Errorf("the answer took %v", took)
		}
	})
}
