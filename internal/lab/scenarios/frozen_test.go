//go:build faults || external

package scenarios

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestAFrozenStoreTakesNoChangeOfUsersOrRoles(t *testing.T) {
	s := start(t, 1)
	ctx, client := s.within(patience), clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	s.succeeds(client.UserAdd(ctx, "root", "secret"))
	s.succeeds(client.UserGrantRole(ctx, "root", "root"))
	s.succeeds(client.AuthEnable(ctx))
	root := clientv3.Config{Endpoints: s.Endpoints(), Username: "root", Password: "secret"}
	client = clustertest.Client(t, root)
	s.succeeds(client.UserAdd(ctx, "alice", "secret"))
	freeze := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}
	s.succeeds(pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, freeze))
	_, password := client.UserChangePassword(ctx, "alice", "another")
	_, role := client.RoleAdd(ctx, "late")
	_, deletion := client.UserDelete(ctx, "alice")
	for _, err := range []error{password, role, deletion} {
		if !errors.Is(err, rpctypes.ErrCorrupt) {
			t.Fatalf("a change gave %v", err)
		}
	}
	s.succeeds(client.Authenticate(ctx, "alice", "secret"))
	s.succeeds(clustertest.Client(t, root).AlarmDisarm(ctx, new(clientv3.AlarmMember)))
	s.succeeds(client.UserDelete(ctx, "alice"))
}
