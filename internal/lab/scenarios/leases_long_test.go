//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// ended fails unless a lease's key is gone.
func (s *stage) ended(n *node, id int64) error {
	value, err := s.tryGet(n, leaseKey(id), false)
	if value != "" {
		return fmt.Errorf("lease %d still has its key", id)
	}
	return err
}

// A leader that restarted every TTL would keep this lease for ever.
//
// Promises: lease-13.
func TestAbandonedLeaseEndsWhileLeadersKeepChanging(t *testing.T) {
	s := start(t, 3)
	const id, ttl = 1, 4
	s.grant(s.Node(0), id, ttl)
	for change := 0; s.ended(s.Node(0), id) != nil; change++ {
		if change == 3*ttl {
			t.Fatalf("a lease of %d s outlived %d changes of leader, a second apart", ttl, change)
		}
		s.lead(s.Node(change % 3))
		time.Sleep(time.Second)
	}
}

// Promises: lease-12.
func TestLeaseKeepsItsAgeWhenTheLeadReturnsToAVoterThatWasAway(t *testing.T) {
	t.Parallel()
	const id, ttl, away = 1, 600, 12
	const short, shortTTL = 2, away + 8
	for name, absence := range map[string]struct{ begin, end func(*stage, *node) }{
		"partition": {func(s *stage, n *node) { s.Partition(cluster.BlackHole, n) }, func(s *stage, _ *node) { s.Heal() }},
		"pause":     {func(_ *stage, n *node) { n.Pause() }, func(_ *stage, n *node) { n.Resume() }},
		"kill":      {func(_ *stage, n *node) { n.Kill() }, func(s *stage, n *node) { s.run(n) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", i/2)} }})
			s.must(s.StartAll())
			s.whole(s.Nodes()...)
			preferred, sent := s.awaitLeaderAmong(s.Node(2)), time.Now()
			left := func(n *node) int64 { return s.timeToLive(n, id) }
			s.grant(preferred, short, shortTTL)
			s.grant(preferred, id, ttl)
			absence.begin(s, preferred)
			before := left(s.Node(0))
			for ; before > ttl-away; before = left(s.Node(0)) {
				time.Sleep(200 * time.Millisecond)
			}
			absence.end(s, preferred)
			s.awaitLeaderAmong(preferred)
			if after := left(preferred); after > before+3 || after < ttl-1-int64(time.Since(sent)/time.Second) {
				t.Errorf("the lease had %d s left, and has %d s under the voter that returned, %v after its grant", before, after, time.Since(sent))
			}
			// That answer may be another voter's. Only an expiry shows the leader's own timers.
			for left(preferred) > ttl-shortTTL-5 {
				time.Sleep(200 * time.Millisecond)
			}
			s.put(preferred, "after", "") // an expiry that has been proposed comes first, however slow the disks are
			s.must(s.ended(preferred, short))
		})
	}
}

func (s *stage) timeToLive(n *node, id int64) (seconds int64) {
	s.t.Helper()
	s.eventually("ask what is left of the lease", func() error {
		reply, err := pb.NewLeaseClient(n.Conn()).LeaseTimeToLive(s.within(requestTimeout), &pb.LeaseTimeToLiveRequest{ID: id})
		seconds = reply.GetTTL()
		return err
	})
	return seconds
}

// Promises: lease-14.
func TestTimeToLiveHoldsUnderTheNextLeader(t *testing.T) {
	const id, ttl = 1, 600
	s := startTroubled(t, cluster.Options{Size: 3})
	first, followers := s.roles()
	late := followers[0]
	s.grant(first, id+1, ttl)
	time.Sleep(time.Second) // a voter borrows the leader's timers when its first lease comes
	catchUp := s.holdRevision(late)
	s.put(first, "held", "")
	s.grant(first, id, ttl)
	time.Sleep(5 * time.Second)
	catchUp()
	s.awaitMetric(late, "swapline_fit", 1)
	end := func(leader *node) time.Time {
		s.lead(leader)
		var ends []time.Time
		for range 9 {
			time.Sleep(100 * time.Millisecond)
			left := s.timeToLive(leader, id)
			ends = append(ends, time.Now().Add(time.Duration(left)*time.Second))
		}
		slices.SortFunc(ends, time.Time.Compare)
		return ends[len(ends)/2] // a voter that is short of a processor may miss an answer
	}
	if over := end(late).Sub(end(first)); over > 2*time.Second {
		t.Errorf("the voter that applied the grant late gave the lease %v more than the next leader", over)
	}

	sent := time.Now()
	s.must(renewOnce(s.within(patience), first, id))
	if left := s.timeToLive(first, id); left < ttl-1-int64(time.Since(sent)/time.Second) {
		t.Errorf("the lease has %d s left just after a renewal", left)
	}
}

// Promises: lease-3.
func TestOutageExpiresNoLiveLease(t *testing.T) {
	t.Parallel()
	const id, ttl = 1, 3
	for name, outage := range map[string]struct{ begin, end func(*stage, *node) }{
		"partition": {func(s *stage, n *node) { s.Partition(cluster.BlackHole, n) }, func(s *stage, _ *node) { s.Heal() }},
		"pause":     {func(_ *stage, n *node) { n.Pause() }, func(_ *stage, n *node) { n.Resume() }},
		"kill":      {func(_ *stage, n *node) { n.Kill() }, func(s *stage, n *node) { s.run(n) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			s.grant(s.Node(0), id, ttl)
			s.keepAlive(id, s.Nodes()...)
			time.Sleep(time.Second)
			for _, n := range s.Nodes() {
				outage.begin(s, n)
			}
			time.Sleep(3 * ttl * time.Second)
			for _, n := range s.Nodes() {
				outage.end(s, n)
			}
			s.throughout(2*ttl*time.Second, func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil })
		})
	}
}

// A leader that cannot sync still hears renewals and still has timers running.
//
// Promises: lease-1.
func TestLeaderWithAStalledDiskEndsNoLiveLease(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}})
	stalled := s.Node(0)
	disk, err := fault.NewDisk(t.TempDir(), stalled.DataDir)
	s.must(err)
	s.must(errors.Join(stalled.StartWith(nil, []string{disk.Env()}), s.StartAll()))
	s.lead(stalled)
	const id, ttl = 1, 3
	s.grant(stalled, id, ttl)
	s.keepAlive(id, s.Nodes()...)
	s.underLoad(torture.Load{Rate: 300}, func() {
		held := func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil }
		s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Stall}}}))
		s.throughout(3*ttl*time.Second, held)
		s.must(disk.Set(fault.Plan{}))
		s.lead(stalled)
		s.throughout(ttl*time.Second, held)
		s.revoke(stalled, id)
	})
}

func TestMassExpirySparesLiveLeases(t *testing.T) {
	s := start(t, 3)
	const live, fleet, ttl = 1, 40_000, 10
	s.grant(s.Node(0), live, 3)
	s.keepAlive(live, s.Nodes()...)
	var grants errgroup.Group
	grants.SetLimit(500)
	ctx, leases := s.within(patience), pb.NewLeaseClient(s.Node(0).Conn())
	for range fleet {
		grants.Go(func() error {
			_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})
			return err
		})
	}
	s.must(grants.Wait())
	// A restart sets every timer to a full TTL, so that all run out at one moment.
	s.KillAll()
	s.must(s.StartAll())
	s.underLoad(torture.Load{Rate: 300}, func() {
		s.eventually("the fleet's leases end", func() error {
			time.Sleep(time.Second)
			reply, err := leases.LeaseLeases(s.within(requestTimeout), &pb.LeaseLeasesRequest{})
			if left := len(reply.GetLeases()); left > 100 {
				return fmt.Errorf("%d are left", left)
			}
			return err
		})
		s.expect(leaseKey(live), "held", s.Nodes()...)
		s.revoke(s.Node(0), live)
	})
}

// Its timers have stood still, and it finds the calls in its socket before it hears of its successor.
//
// Promises: lease-14.
func TestPausedLeaderOverstatesNoTimeToLive(t *testing.T) {
	const id, ttl, paused = 1, 600, 6
	s := start(t, 3)
	leader, followers := s.roles()
	s.grant(leader, id, ttl)
	time.Sleep(time.Second) // past the loans that follow a start
	leader.Pause()
	for s.timeToLive(followers[0], id) > ttl-paused {
		time.Sleep(200 * time.Millisecond)
	}
	var queued errgroup.Group
	for range 50 {
		queued.Go(func() error {
			reply, _ := pb.NewLeaseClient(leader.Conn()).LeaseTimeToLive(t.Context(), &pb.LeaseTimeToLiveRequest{ID: id}) // it may refuse
			if reply.GetTTL() > ttl-paused/2 {
				return fmt.Errorf("the lease had %d s left, and now has %d s", ttl-paused, reply.TTL)
			}
			return nil
		})
	}
	time.Sleep(200 * time.Millisecond)
	s.SetLinks(followers, []*node{leader}, cluster.Link{Delay: 20 * time.Millisecond})
	leader.Resume()
	s.must(queued.Wait())
}
