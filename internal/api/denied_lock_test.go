package api_test

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestADeniedLockOrCampaignThatNamesNoLeaseLeavesNone(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	machine, name := h.loginOnce(n, "machine"), []byte("theirs")
	_, err := v3lockpb.NewLockClient(n.Conn()).Lock(machine, &v3lockpb.LockRequest{Name: name})
	h.expect("lock", err, rpctypes.ErrPermissionDenied)
	_, err = v3electionpb.NewElectionClient(n.Conn()).Campaign(machine, &v3electionpb.CampaignRequest{Name: name})
	h.expect("campaign", err, rpctypes.ErrPermissionDenied)
	if left := must(h.login("root", n).Leases(h.ctx)).Leases; len(left) > 0 {
		t.Errorf("%d leases are left", len(left))
	}
}
