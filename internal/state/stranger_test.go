package state

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
)

// An entry in a log of the fourth release must apply as it did.
func TestTransactionThatNamesNoKeyNeedsALoginFromVersion5(t *testing.T) {
	for version, want := range map[compat.Version]error{compat.Fourth: nil, compat.Fifth: rpctypes.ErrGRPCUserEmpty} {
		n := newNodeAt(t, version)
		for _, user := range []string{"root", "app"} {
			n.do(&pb.AuthUserAddRequest{Name: user, Options: &authpb.UserAddOptions{NoPassword: true}})
		}
		n.do(&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, &pb.AuthEnableRequest{})
		wantError(t, n.queryError(Credential{}, txn()), want)
		wantError(t, n.try(Credential{}, txn(txn())).Err, want)
		n.check(n.try(Credential{CommonName: "app"}, txn(txn())).Err)
	}
}
