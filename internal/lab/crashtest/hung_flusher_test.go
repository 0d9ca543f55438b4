//go:build crashpoints

package crashtest

import (
	"context"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// Writes would fill the leader's overlay and stop its applier, and the hand-over takes as long as the TTL.
//
// Promises: lease-4.
func TestLeaseOfTwoSecondsOutlivesALeaderWhoseFlusherHangs(t *testing.T) {
	// etcd's Go client renews after a third of the TTL, and gives the lease up at its end.
	const ttl, longestWait = 2, 1300 * time.Millisecond
	r := newRig(t, 3)
	r.serve()
	r.stopLoad()
	r.victim = r.leader()
	leases, kv := pb.NewLeaseClient(r.other(r.victim).Conn()), pb.NewKVClient(r.victim.Conn())
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	lease, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})
	r.must(err)
	renewals, err := leases.LeaseKeepAlive(ctx)
	r.must(err)
	r.set(hangs["flusher"])
	defer r.setAll(fault.Plan{})
	for range 4 {
		writers.Go(func() {
			for range 25 {
				_, _ = kv.Put(ctx, &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 1<<20)}) // some are refused
			}
		})
	}
	for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(50 * time.Millisecond) {
		sent := time.Now()
		r.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}))
		if reply, err := renewals.Recv(); reply.GetTTL() != ttl || time.Since(sent) > longestWait {
			t.Fatalf("after %v the answer is %v, %v", time.Since(sent), reply, err)
		}
	}
	r.awaitOtherLeader(r.victim)
}
