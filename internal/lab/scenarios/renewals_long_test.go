//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// occupyAppliers has every replica apply transactions for at least that long, with nothing in between.
func (s *stage) occupyAppliers(c *holder, least time.Duration) {
	s.t.Helper()
	const width = 127
	ctx := s.within(3 * patience)
	var work errgroup.Group
	work.SetLimit(8)
	for batch := range 400 {
		work.Go(func() error {
			puts := make([]clientv3.Op, width)
			for i := range puts {
				puts[i] = clientv3.OpPut(fmt.Sprint("many/", batch*width+i), "")
			}
			return cluster.Poll(ctx, func() error { _, err := c.Txn(ctx).Then(puts...).Commit(); return err })
		})
	}
	s.must(work.Wait())
	scans := make([]clientv3.Cmp, width)
	for i := range scans {
		scans[i] = clientv3.Compare(clientv3.Version("many/"), ">", 0).WithPrefix()
	}
	var took time.Duration
	for count := 1; took < least; count = int(float64(count)*least.Seconds()/took.Seconds()*1.3) + 1 {
		began := time.Now()
		var heavy sync.WaitGroup
		for range count {
			heavy.Go(func() { _, _ = c.Txn(ctx).If(scans...).Then(clientv3.OpDelete("none")).Commit() }) // it may time out
		}
		heavy.Wait()
		s.eventually("the appliers are free", func() error { _, err := c.Delete(ctx, "none"); return err })
		took = time.Since(began)
	}
}

// Promises: lease-4.
func TestBusyAppliersEndNoLiveLease(t *testing.T) {
	for name, users := range map[string]struct{ admin, holder string }{"open": {}, "with authentication": {"root", "holder"}} {
		t.Run(name, func(t *testing.T) {
			const ttl = 3
			s := startAlone(t, 3)
			leader, followers := s.roles()
			places := append(s.addReadReplicas(1), leader, followers[0])
			if users.admin != "" {
				s.admitHolders(leader)
			}
			var holders []*holder
			for _, n := range places {
				holders = append(holders, s.holderAt(n, users.holder))
				holders[len(holders)-1].hold(5, ttl)
			}
			admin := s.holderAt(leader, users.admin)
			abandoned, err := admin.Grant(s.within(patience), ttl)
			s.must(err)
			s.occupyAppliers(admin, 2*ttl*time.Second)
			s.eventually("the abandoned lease ends", func() error {
				if left, err := admin.TimeToLive(s.within(requestTimeout), abandoned.ID); err != nil || left.TTL >= 0 {
					return errors.Join(errors.New("it lives"), err)
				}
				return nil
			})
			for _, h := range holders {
				h.keeps(time.Second)
			}
		})
	}
}

// The replica's file knows neither the leases nor their user, and every call to a peer takes 20 ms.
//
// Promises: lease-4.
func TestLaggingReplicaRenewsThousandsOfLeasesOnOneStream(t *testing.T) {
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	s.lag(behind)
	s.admitHolders(leader)
	s.SetLinks(s.Others(behind), []*node{behind}, cluster.Link{BytesPerSecond: 1 << 20, Delay: 20 * time.Millisecond})
	s.SetLinks([]*node{behind}, s.Others(behind), cluster.Link{})
	s.awaitMetric(behind, received, 1)
	const ttl = 5
	h := s.holderAt(behind, "holder")
	h.hold(2000, ttl)
	time.Sleep(2 * ttl * time.Second)
	if s.metric(behind, installs) != 0 {
		t.Fatal("the replica caught up, so the test shows nothing")
	}
	s.Heal()
	h.keeps(0)
}

// Promises: lease-4.
func TestSlowSyncsEndNoLiveLease(t *testing.T) {
	s := layOut(t, cluster.Options{
		Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"},
		Flags: []string{"--heartbeat-interval=500", "--election-timeout=5000"},
	})
	var disks []*fault.Disk
	for _, n := range s.Nodes() {
		disk, err := fault.NewDisk(t.TempDir(), n.DataDir)
		s.must(err)
		s.must(n.StartWith(nil, []string{disk.Env()}))
		disks = append(disks, disk)
	}
	s.whole(s.Nodes()...)
	_, followers := s.roles()
	const ttl = 8 // the least that etcd grants at this election timeout
	h := s.holderAt(followers[0], "")
	h.hold(5, ttl)
	for _, disk := range disks {
		s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "log.sync", Action: fault.Slow, Delay: 2300 * time.Millisecond}}}))
	}
	began := time.Now()
	for time.Since(began) < 2*ttl*time.Second { // writes keep a sync ahead of every renewal
		asked := time.Now()
		_, err := h.Put(s.within(patience), "busy", "")
		if s.must(err); time.Since(asked) < 2*time.Second {
			t.Fatal("the disks are quick, so the test shows nothing")
		}
	}
	h.keeps(0)
}

// Nobody renews the lease, so it must have after the outage what it had before.
// The leader stays in office for an election timeout or two without a majority,
// and one follower hears it all that time.
//
// Promises: lease-3.
func TestOutageThatSparesTheLeaderAtFirstEndsNoLiveLease(t *testing.T) {
	s := start(t, 5, "--heartbeat-interval=500", "--election-timeout=5000")
	leader, followers := s.roles()
	witness, stopped := followers[0], followers[1:]
	const id, ttl = 1, 4
	s.grant(leader, id, ttl)
	for _, n := range stopped {
		n.Kill()
	}
	// This gives the witness the longest log, so that it leads next, with the timers that it has.
	if _, err := s.tryPut(leader, &pb.PutRequest{Key: []byte("unanswered")}); err == nil {
		t.Fatal("a minority acknowledged a write")
	}
	time.Sleep(2*ttl*time.Second - requestTimeout)
	leader.Kill()
	s.run(stopped[:2]...)
	if elected, _ := s.roles(); elected != witness {
		t.Fatalf("%s leads, so the test shows nothing", elected.Name)
	}
	s.throughout(ttl*time.Second/2, func() error { s.expect(leaseKey(id), "held", witness); return nil })
}

// Its clients' writes would fill the link for longer than the lease lasts.
//
// Promises: lease-4.
func TestReadReplicaWithAFullLinkEndsNoLiveLease(t *testing.T) {
	s := start(t, 3)
	replica := s.addReadReplicas(1)[0]
	const ttl = 3
	h := s.holderAt(replica, "")
	h.hold(5, ttl)
	s.SetLinks([]*node{replica}, s.Voters(), cluster.Link{BytesPerSecond: 512 << 10})
	var writers sync.WaitGroup
	ctx := s.within(3 * ttl * time.Second)
	for range 64 {
		writers.Go(func() {
			for put := (&pb.PutRequest{Key: []byte("bulk"), Value: []byte(strings.Repeat("v", 64<<10))}); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = pb.NewKVClient(replica.Conn()).Put(ctx, put)
			}
		})
	}
	writers.Wait()
	s.Heal()
	h.keeps(time.Second)
}

// So a deletion always waits behind the long writes, and the keep-alives wait behind it.
//
// Promises: lease-4.
func TestDeletingOtherUsersDuringLongWritesEndsNoLiveLease(t *testing.T) {
	const ttl, users = 3, 100
	s := startAlone(t, 3)
	leader, followers := s.roles()
	s.admitHolders(leader)
	h, admin := s.holderAt(followers[0], "holder"), s.holderAt(leader, "root")
	h.hold(5, ttl)
	for i := range users {
		_, err := admin.UserAddWithOptions(s.within(patience), fmt.Sprint("user", i), "", &clientv3.UserAddOptions{NoPassword: true})
		s.must(err)
	}
	var deletions sync.WaitGroup
	t.Cleanup(deletions.Wait)
	deletions.Go(func() {
		for i := 0; i < users && t.Context().Err() == nil; i++ {
			deletions.Go(func() { _, _ = admin.UserDelete(t.Context(), fmt.Sprint("user", i)) }) // it may time out
			time.Sleep(time.Second)
		}
	})
	s.occupyAppliers(admin, 3*ttl*time.Second)
	h.keeps(time.Second)
}
