package api_test

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func (y tenancy) putHundreds(c *clientv3.Client, hundreds int, options ...clientv3.OpOption) {
	for batch := range hundreds {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("mine/%d/%d", batch, i), "", options...))
		}
		must(c.Txn(y.ctx).Then(puts...).Commit())
	}
}

func TestVoterLogsLargeDeletionsWhoseRepliesItNeverSees(t *testing.T) {
	y := startTenancy(t)
	partial, voter := y.Node(4), y.Node(0)
	machine := y.as("machine", partial)
	lease := must(machine.Grant(y.ctx, 600)).ID
	y.putHundreds(machine, 10, clientv3.WithLease(lease))
	revision := must(machine.Revoke(y.ctx, lease)).Header.Revision
	y.logs(voter, fmt.Sprintf(`deleted many keys" .*call=LeaseRevoke by=machine lease=%x keys=1000 revision=%d`, lease, revision))

	y.putHundreds(y.root, 100) // enough for a job
	revision = must(machine.Delete(y.ctx, "mine/", clientv3.WithPrefix())).Header.Revision
	y.logs(voter, fmt.Sprintf(`deleted many keys" .*call=DeleteRange by=machine key=mine/ end=mine0 keys=10000 revision=%d`, revision))
}
