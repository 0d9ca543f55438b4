//go:build faults

package scenarios

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// Each put is checked against every key of its lease, and each of those has a permission of its own.
//
// Promises: lease-4.
func TestPutsOnALeaseOverManyPermissionsStopNoRead(t *testing.T) {
	const machines = 1500
	s := startAlone(t, 1)
	voter := s.Node(0)
	ctx, nobody := s.within(patience), s.as("", voter)
	s.admit(nobody, "root")
	s.admit(nobody, "controller")
	lease, err := nobody.Grant(ctx, 600)
	s.must(err)
	forEachMachine := func(do func(key string) error) error {
		var calls errgroup.Group
		for i := range machines {
			calls.Go(func() error { return do(fmt.Sprintf("machines/%04d", i)) })
		}
		return calls.Wait()
	}
	for i := range machines {
		key := fmt.Sprintf("machines/%04d", i)
		s.succeeds(nobody.RoleGrantPermission(ctx, "controller", key, "", clientv3.PermissionType(clientv3.PermReadWrite)))
	}
	putAllAs := func(client *clientv3.Client) error {
		return forEachMachine(func(key string) error {
			_, err := client.Put(ctx, key, "", clientv3.WithLease(lease.ID))
			return err
		})
	}
	s.must(putAllAs(nobody))
	s.succeeds(nobody.AuthEnable(ctx))
	root, controller := s.as("root", voter), s.as("controller", voter)

	ended := make(chan error, 1)
	go func() { ended <- putAllAs(controller) }()
	reads := pb.NewKVClient(root.ActiveConnection()) // which does not ask again after a refusal
	for len(ended) == 0 {
		s.succeeds(reads.Range(ctx, &pb.RangeRequest{Key: []byte("other")}))
	}
	s.must(<-ended)
}
