package write

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/quota"
)

func TestAlarmsAndQuotasStayOutOfTheLogDuringAJob(t *testing.T) {
	alarm, _ := state.Internal(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT})
	for _, command := range []state.Command{alarm, state.ChangeQuota(state.Server, quota.Change{})} {
		synctest.Test(t, func(t *testing.T) {
			p, began := unshown((&hop{propose: succeed}).path(t)), time.Now()
			p.beginJob()
			storetest.Must(t, p.Commit(t.Context(), command).Err)
			storetest.Equal(t, "it has waited", time.Since(began) >= jobTime, true)
		})
	}
}
