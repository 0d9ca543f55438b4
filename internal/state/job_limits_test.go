package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
)

// An entry in a log of the fourth release must apply as it did.
func TestAlarmsAndQuotasWaitForAJobFromVersion5(t *testing.T) {
	for version, want := range map[compat.Version]error{compat.Fourth: nil, compat.Fifth: ErrBehindJob} {
		n := newNodeAt(t, version).fillForJobs(1)
		limits := []Command{setQuota("a", 0, 0), n.command(Server, raise(pb.AlarmType_CORRUPT))}
		n.applyCommand(n.command(Server, txn(del("k", "l"), put("a", ""))).AsJob(), false)
		n.takeSteps(10, 1)
		for _, limit := range limits {
			wantError(t, n.applyCommand(limit, true).Err, want)
		}
		n.endJob()
		for _, limit := range limits {
			n.check(n.applyCommand(limit, true).Err)
		}
	}
}

func TestQuotaListShowsNoPartOfAJob(t *testing.T) {
	n := newNode(t).fillForJobs(1)
	n.check(n.applyCommand(setQuota("k/", 1<<20, 1000), true).Err)
	n.applyCommand(n.command(Server, del("k", "l")).AsJob(), false)
	n.takeSteps(10, 1)
	wantError(t, n.queryError(Server, ListQuotas()), ErrBehindJob)
	n.endJob()
	same(t, "quotas", len(n.quotaReport().Quotas), 1)
}
