//go:build external

package migrationtest

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: move-2, lock-1.
func TestLockAndCampaignAreRefusedUntilTheCut(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(3)
	calls := func(n *cluster.Node) []error {
		_, locking := v3lockpb.NewLockClient(n.Conn()).Lock(m.ctx, &v3lockpb.LockRequest{Name: []byte("l" + n.Name)})
		campaign := &v3electionpb.CampaignRequest{Name: []byte("e" + n.Name)}
		_, campaigning := v3electionpb.NewElectionClient(n.Conn()).Campaign(m.ctx, campaign)
		return []error{locking, campaigning}
	}
	for _, n := range m.ours.Nodes() {
		for _, err := range calls(n) {
			if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "swapline migrate cut") {
				t.Fatalf("before the cut, %s gave %v", n.Name, err)
			}
		}
	}
	old := m.client(m.etcd)
	keys, err := old.Get(m.ctx, "", clientv3.WithPrefix())
	m.check(err)
	leases, err := old.Leases(m.ctx)
	m.check(err)
	if keys.Count > 0 || len(leases.Leases) > 0 {
		t.Errorf("the refused calls left %v and %v", keys.Kvs, leases.Leases)
	}

	session, err := concurrency.NewSession(m.client(m.ours))
	m.check(err)
	m.check(concurrency.NewMutex(session, "go").Lock(m.ctx)) // which is made of ordinary calls
	m.cut("--ignore-clients")
	for _, n := range m.ours.Nodes() {
		for _, err := range calls(n) {
			m.check(err)
		}
	}
}
