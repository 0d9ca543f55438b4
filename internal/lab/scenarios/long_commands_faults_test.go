//go:build faults

package scenarios

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

var stormTime = flag.Duration("storm", 10*time.Second, "how long the storm of long commands and faults lasts")

// A voter that catches up gets the change and the command as one run of entries. Its
// log ends up the longest, so it must stand for election while the command waits for a leader.
func TestLeaderDiesInsideALongCommandWithAChangeOfMembersAheadOfIt(t *testing.T) {
	s, leader, followers := startCrowded(t, 100_000)
	late, early := followers[0], followers[1]
	update := &pb.MemberUpdateRequest{ID: s.whole(early), PeerURLs: []string{early.PeerURL}}
	late.Kill()
	_, err := pb.NewClusterClient(leader.Conn()).MemberUpdate(s.within(patience), update)
	s.must(err)
	_, err = pb.NewKVClient(leader.Conn()).Txn(s.within(patience), compareCrowd())
	s.must(err)
	command := s.status(leader).RaftIndex
	s.must(late.Start())
	s.awaitMetric(late, "etcd_server_proposals_committed_total", float64(command))
	early.Kill()
	s.put(leader, "last", "")
	leader.Kill()
	s.must(early.Start())
	s.put(late, "after", "")
	s.converged(followers...)
}

// Promises: size-4.
func TestTimeToLiveShowsARenewalThatWaitsBehindALongCommand(t *testing.T) {
	const ttl = 60
	s, leader, followers := startCrowded(t, 200_000)
	leases, kv := pb.NewLeaseClient(followers[0].Conn()), pb.NewKVClient(leader.Conn())
	_, err := leases.LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{ID: bystanderLease, TTL: ttl})
	s.must(err)
	renewals, err := leases.LeaseKeepAlive(s.within(patience))
	s.must(err)
	time.Sleep(4 * time.Second) // for the lease to age
	s.begin(func(ctx context.Context) { _, _ = kv.Txn(ctx, compareCrowd()) }, s.Nodes()...)
	sent := time.Now()
	s.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: bystanderLease}))
	_, err = renewals.Recv()
	s.must(err)
	var reply *pb.LeaseTimeToLiveResponse
	s.eventually("the lease's time to live", func() (err error) {
		reply, err = leases.LeaseTimeToLive(s.within(patience), &pb.LeaseTimeToLiveRequest{ID: bystanderLease})
		return err
	})
	if age := time.Since(sent); reply.TTL < ttl-int64(age/time.Second)-1 {
		t.Errorf("%v after its renewal, a lease of %d s has %d s left", age, ttl, reply.TTL)
	}
}

// A newest is the highest revision that any client has been shown.
type newest struct{ atomic.Int64 }

func (n *newest) show(header *pb.ResponseHeader) {
	for known := n.Load(); known < header.GetRevision() && !n.CompareAndSwap(known, header.GetRevision()); {
		known = n.Load()
	}
}

// Promises: size-4.
func TestNoReadLacksALongCommandThatAnyClientHasSeenUnderFaults(t *testing.T) {
	s, leader, _ := startSmallVoters(t)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.fillCrowd(leader, 5_000, 0)
	var shown newest
	var commands, reads atomic.Int64
	clients, ctx := errgroup.WithContext(s.within(*stormTime))
	repeat := func(pause time.Duration, call func(context.Context) error) {
		clients.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(pause) {
				limited, cancel := context.WithTimeout(ctx, 2*time.Second)
				err = call(limited)
				cancel()
			}
			return err
		})
	}
	for _, n := range s.Nodes() {
		repeat(300*time.Millisecond, func(ctx context.Context) error {
			if reply, err := pb.NewKVClient(n.Conn()).Txn(ctx, compareCrowd()); err == nil {
				shown.show(reply.Header)
				commands.Add(1)
			}
			return nil
		})
		for _, serializable := range []bool{false, true} {
			repeat(time.Millisecond, func(ctx context.Context) error {
				least := shown.Load()
				reply, _ := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("compared"), Serializable: serializable}) // a refusal shows nothing
				if shown.show(reply.GetHeader()); reply == nil || serializable {
					return nil
				}
				if reads.Add(1); reply.Header.Revision < least {
					return fmt.Errorf("%s answered at revision %d, after a client had seen %d", n.Name, reply.Header.Revision, least)
				}
				return nil
			})
		}
	}
	for ctx.Err() == nil {
		s.disturb(s.Voters()[rand.IntN(3)])
	}
	s.must(clients.Wait())
	if t.Logf("%d commands, %d reads", commands.Load(), reads.Load()); commands.Load() == 0 || reads.Load() == 0 {
		t.Error("nothing was checked")
	}
	s.put(reader, "after", "")
	s.converged(s.Nodes()...)
}

// disturb strikes a voter with one fault, and ends that.
func (s *stage) disturb(n *node) {
	spell := rand.N(time.Second)
	switch rand.IntN(6) {
	case 0:
		n.Kill()
		time.Sleep(spell)
		s.must(n.Start())
	case 1:
		s.Partition(cluster.BlackHole, n)
		time.Sleep(spell)
		s.Heal()
	case 2:
		n.Pause()
		time.Sleep(spell)
		n.Resume()
	default: // it runs for a third of the time, so that the others finish well ahead of it
		for range 15 {
			n.Pause()
			time.Sleep(40 * time.Millisecond)
			n.Resume()
			time.Sleep(20 * time.Millisecond)
		}
	}
	time.Sleep(500 * time.Millisecond)
}
