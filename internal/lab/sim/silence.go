package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/state"
)

// silenceFleet has a fleet stop renewing while the leader restarts. Its leases must be held until they are released, and then end.
func (o operator) silenceFleet() {
	const size, ttl = 120, 10
	at := pick(o.random, o.voters())
	o.releaseLeases(at) // the load may have left a hold
	var fleet errgroup.Group
	leases := make([]int64, size)
	for i := range leases {
		fleet.Go(func() error {
			return o.try(func() { leases[i] = o.renewOnce(o.machines[i%len(o.machines)], ttl) })
		})
	}
	o.must(fleet.Wait())
	o.pause(2 * ttl * time.Second)
	o.restart(o.leaderAmong(o.voters()))
	time.Sleep(2 * ttl * time.Second)
	o.await(at, "have the fleet's leases", leasesLeft(at, leases, size))
	o.releaseLeases(at)
	time.Sleep(ttl * time.Second)
	o.await(at, "end the fleet's leases", leasesLeft(at, leases, 0))
}

func (o operator) releaseLeases(at *machine) {
	o.await(at, "release the leases", func(ctx context.Context) error {
		_, err := admin.ReleaseLeases.Call(ctx, at.conn(), admin.None{})
		return unless(state.ErrNotHeld, err)
	})
}

// renewOnce takes a lease, and renews it on a connection of its own.
func (o operator) renewOnce(at *machine, ttl int64) (id int64) {
	conn := o.dial(at)
	defer conn.Close()
	o.await(at, "grant and renew a lease", func(ctx context.Context) error {
		reply, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})
		if id = reply.GetID(); err == nil {
			_, err = torture.Renew(ctx, pb.NewLeaseClient(conn), id)
		}
		return err
	})
	return id
}

func leasesLeft(at *machine, of []int64, want int) func(context.Context) error {
	return func(ctx context.Context) error {
		reply, err := pb.NewLeaseClient(at.conn()).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
		left := slices.DeleteFunc(reply.GetLeases(), func(l *pb.LeaseStatus) bool { return !slices.Contains(of, l.ID) })
		if err == nil && len(left) != want {
			err = fmt.Errorf("%d are left, want %d", len(left), want)
		}
		return err
	}
}
