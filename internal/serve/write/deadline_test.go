package write

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestAWriteHasOneDeadlineForItsTurnAndTheLeadersRoom(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			leader := &hop{propose: succeed}
			leader.full.Store(true)
			p := unshown(leader.path(t))
			if forwarded {
				p = unshown((&hop{next: p}).path(t))
			}
			v := shutValve(p)
			began, early := time.Now(), start(p)
			time.Sleep(900 * time.Millisecond)
			late := start(p) // which leaves in the same batch
			v.shut.Store(false)

			refused := errors.Is(<-early.delivered, rpctypes.ErrGRPCRequestTooManyRequests)
			storetest.Equal(t, "the first is refused", refused, true)
			if waited := time.Since(began); waited < 3*time.Second || waited > 3200*time.Millisecond {
				t.Errorf("it came after %v", waited)
			}
			time.Sleep(500 * time.Millisecond)
			leader.full.Store(false)
			storetest.Must(t, <-late.delivered)
		})
	}
}
