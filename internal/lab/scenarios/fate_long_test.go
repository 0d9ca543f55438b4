//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/trouble"
)

// countThrough has clients of each node write keys of their own all through a story, in turn with a plain reply
// and with one that is read. Every write must succeed, and find in the key's version that each before it was applied once.
func (s *stage) countThrough(story func(), nodes ...*node) {
	s.t.Helper()
	const clientsEach = 16
	var clients errgroup.Group
	longest := make([]time.Duration, len(nodes)*clientsEach)
	ctx := s.within(patience)
	told, end := context.WithCancel(ctx)
	defer end()
	for node, n := range nodes {
		for i := range clientsEach {
			key, kv := fmt.Appendf(nil, "count/%s/%d/%d", n.Name, i, time.Now().UnixNano()), pb.NewKVClient(n.Conn())
			clients.Go(func() error {
				for count, last := int64(2), false; !last; count += 2 {
					last = told.Err() != nil
					began := time.Now()
					put, err := kv.Put(ctx, &pb.PutRequest{Key: key})
					if err != nil {
						return fmt.Errorf("write %d of %s: %w", count-1, key, err)
					}
					reply, err := kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
						{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, PrevKv: true}}},
						{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
					}})
					if err != nil {
						return fmt.Errorf("write %d of %s: %w", count, key, err)
					}
					longest[node*clientsEach+i] = max(longest[node*clientsEach+i], time.Since(began))
					if before := reply.Responses[0].GetResponsePut().PrevKv; before.GetModRevision() != put.Header.Revision {
						return fmt.Errorf("write %d got revision %d, and left %v", count-1, put.Header.Revision, before)
					}
					if got := reply.Responses[1].GetResponseRange().Kvs[0]; got.Version != count || got.ModRevision != reply.Header.Revision {
						return fmt.Errorf("write %d got revision %d, and left %v", count, reply.Header.Revision, got)
					}
				}
				return nil
			})
		}
	}
	time.Sleep(1200 * time.Millisecond) // until the followers know the leader's rhythm
	story()
	end()
	s.must(clients.Wait())
	s.t.Logf("the longest pair of writes took %v", slices.Max(longest))
}

var leaderFailures = map[string]func(s *stage, leader *node){
	"killed": func(_ *stage, leader *node) { leader.Kill() },
	"silent": func(s *stage, leader *node) { s.Partition(cluster.BlackHole, leader) },
}

// replaceLeader makes the leader fail, and waits until a survivor takes a write.
func (s *stage) replaceLeader(fail func(*stage, *node), leader, survivor *node) {
	s.t.Helper()
	fail(s, leader)
	s.put(survivor, "after", "")
}

// Promises: write-3.
func TestNoWriteEndsUnknownWhenTheLeaderFails(t *testing.T) {
	t.Parallel()
	for name, fail := range leaderFailures {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			leader, survivors := s.roles()
			survivors = append(survivors, s.addReadReplicas(2)...)
			s.countThrough(func() { s.replaceLeader(fail, leader, survivors[0]) }, survivors...)
		})
	}
}

// Promises: write-3.
func TestNoWriteOfASwappingReplicaEndsUnknownWhenTheLeaderFails(t *testing.T) {
	t.Parallel()
	for name, fail := range leaderFailures {
		t.Run(name, func(t *testing.T) {
			s := start(t, 5, wholeFiles...)
			leader, followers := s.roles()
			victim := followers[0]
			s.fill(leader, "k/", fileBytes>>16, 1<<16)
			s.beginTransfer(victim)
			s.countThrough(func() { s.replaceLeader(fail, leader, victim) }, victim)
			if s.metric(victim, installs) != 0 {
				t.Fatal("the swap ended too soon for this test")
			}
		})
	}
}

// The sender never applies the entry, so a peer has to read the reply from its history.
//
// Promises: write-3.
func TestASwappingReplicaGetsALargeReplyThatItsLeaderDiedWith(t *testing.T) {
	s := start(t, 5, wholeFiles...)
	leader, followers := s.roles()
	victim := followers[0]
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	large := strings.Repeat("v", 1<<20)
	s.put(leader, "large", large)
	s.beginTransfer(victim)
	s.put(victim, "before", "")
	s.SetLinks(followers, []*node{victim}, cluster.Link{BytesPerSecond: 1 << 20}) // the file outlasts the write
	s.SetLink(leader, victim, cluster.Link{Cut: cluster.BlackHole})
	var write errgroup.Group
	ctx := s.within(patience)
	write.Go(func() error {
		reply, err := pb.NewKVClient(victim.Conn()).Put(ctx, &pb.PutRequest{Key: []byte("large"), Value: []byte("new"), PrevKv: true})
		if before := reply.GetPrevKv().GetValue(); err == nil && string(before) != large {
			return fmt.Errorf("the previous value is %.20q, of %d bytes", before, len(before))
		}
		return err
	})
	s.eventually("the write is applied", func() error {
		if got, err := s.tryGet(leader, "large", false); got != "new" {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	leader.Kill()
	s.must(write.Wait())
}

// Promises: write-3.
func TestNoWriteEndsUnknownWhenTheLeadersDiskOrApplierHangs(t *testing.T) {
	t.Parallel()
	for _, part := range []trouble.Name{"log.sync", "applier"} {
		t.Run(string(part), func(t *testing.T) {
			s := startTroubled(t, cluster.Options{Size: 3})
			leader, survivors := s.roles()
			s.countThrough(func() {
				s.trouble(leader, part)
				s.awaitLog(leader, "handing over the lead")
				s.put(survivors[0], "after", "")
			}, survivors...)
		})
	}
}

// Promises: write-3.
func TestNoWriteEndsUnknownWhenItsLinkBreaksAndTheLeaderStays(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.countThrough(func() {
		for range 10 {
			s.SetLink(followers[0], leader, cluster.Link{Cut: cluster.Reset})
			time.Sleep(20 * time.Millisecond)
			s.Heal()
			time.Sleep(100 * time.Millisecond)
		}
	}, followers[0])
}

// Promises: write-3.
func TestNoWriteEndsUnknownWhenTheReplicaThatPassesItOnDies(t *testing.T) {
	s := start(t, 3)
	_, followers := s.roles()
	reader := s.addReadReplicas(1)[0]
	s.countThrough(func() {
		i := slices.IndexFunc(followers, func(n *node) bool { return s.metric(n, "swapline_downstream_replicas") > 0 })
		if i < 0 {
			t.Fatal("no follower feeds the read replica")
		}
		followers[i].Kill()
		s.put(reader, "after", "")
	}, reader)
}
