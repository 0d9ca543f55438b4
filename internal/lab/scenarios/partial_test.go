//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
)

const (
	partialAudits    = "swapline_partial_audits_total"
	partialFeedBytes = "swapline_partial_feed_bytes_total"
)

func (s *stage) startPartial(prefixes ...string) *node {
	s.t.Helper()
	n, err := s.AddPartialReplica(prefixes...)
	s.must(err)
	s.must(n.WaitHealthy(s.within(patience)))
	return n
}

// feederOfPartials returns a running voter that feeds a partial replica.
func (s *stage) feederOfPartials() (found *node) {
	s.t.Helper()
	s.eventually("a voter feeds a partial replica", func() error {
		for _, found = range s.Voters() {
			if found.Running() && s.metric(found, "swapline_partial_replicas") > 0 {
				return nil
			}
		}
		return errors.New("none does")
	})
	return found
}

// expectSameLists requires two nodes to list a prefix alike, or to refuse alike, at each revision.
func (s *stage) expectSameLists(a, b *node, prefix string, revisions ...int64) {
	s.t.Helper()
	for _, revision := range revisions {
		list := func(n *node) (*pb.RangeResponse, string) {
			request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Revision: revision}
			var reply *pb.RangeResponse
			var err error
			s.eventually("a list", func() error {
				if reply, err = pb.NewKVClient(n.Conn()).Range(s.within(patience), request, grpc.MaxCallRecvMsgSize(1<<30)); status.Code(err) == codes.OutOfRange {
					return nil
				}
				return err
			})
			return &pb.RangeResponse{Kvs: reply.GetKvs(), Count: reply.GetCount()}, fmt.Sprint(reply.GetHeader().GetRevision(), err)
		}
		got, gotRest := list(a)
		if want, wantRest := list(b); !proto.Equal(got, want) || gotRest != wantRest {
			s.t.Fatalf("%q at revision %d: %s has %d keys (%s), and %s has %d (%s)", prefix, revision, a.Name, got.Count, gotRest, b.Name, want.Count, wantRest)
		}
	}
}

func TestPartialReplicaHoldsOnlyItsPrefixesAndAnswersForAllKeys(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.fill(voter, "in/", 20, 10)
	partial := s.startPartial("in/", "more/")
	client, ctx := s.goClient(partial), s.within(patience)

	const outsideBytes = 16 << 20
	s.fill(voter, "out/", 256, outsideBytes/256)
	s.expectSameLists(partial, voter, "in/", 0, 5)
	if sent, size := s.metric(voter, partialFeedBytes), s.status(partial).DbSizeInUse; sent > outsideBytes/100 || size > outsideBytes/8 {
		t.Errorf("after writes to other keys, it has been sent %v bytes and holds %d", sent, size)
	}
	s.put(partial, "io", "beside")
	for _, prefix := range []string{"out/", "i", "none"} {
		s.expectSameLists(partial, voter, prefix, 0, 30)
	}
	if value, err := s.tryGet(partial, "io", true); err != nil || value != "beside" {
		t.Errorf("a serializable read outside gave %q, %v", value, err)
	}
	beside := clientv3.Compare(clientv3.Value("io"), "=", "beside")
	for _, then := range []clientv3.Op{clientv3.OpPut("in/chosen", "yes"), clientv3.OpGet("in/chosen", clientv3.WithSerializable())} {
		if reply, err := client.Txn(ctx).If(beside).Then(then).Commit(); err != nil || !reply.Succeeded {
			t.Errorf("a transaction whose condition lies outside gave %v, %v", reply, err)
		}
	}

	lease, err := client.Grant(ctx, 2)
	s.must(err)
	_, err = client.Put(ctx, "in/leased", "x", clientv3.WithLease(lease.ID))
	s.must(err)
	if all, err := client.Leases(ctx); err != nil || len(all.Leases) != 1 {
		t.Errorf("the leases are %v, %v", all, err)
	}
	s.eventually("the lease's key goes", func() error {
		if value, err := s.tryGet(partial, "in/leased", true); err != nil || value != "" {
			return errors.Join(err, errors.New("it is still there"))
		}
		return nil
	})

	s.expectApplied("in/chosen", "yes", partial)
	s.Partition(cluster.Reset, partial)
	if value, err := s.tryGet(partial, "in/chosen", true); err != nil || value != "yes" {
		t.Errorf("cut off, a serializable read inside gave %q, %v", value, err)
	}
	if value, err := s.tryGet(partial, "io", true); status.Code(err) != codes.Unavailable {
		t.Errorf("cut off, a serializable read outside gave %q, %v", value, err)
	}
}

func TestPartialReplicaReturnsWithDeltasUnlessItsHistoryIsGoneOrItsPrefixesChange(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	client, ctx := s.goClient(voter), s.within(patience)
	partial := s.startPartial("in/")
	churn := func() int64 {
		for round := range 3 {
			s.fill(voter, "in/", 300-50*round, 2<<10)
			s.fill(voter, "out/", 100, 10)
			_, err := client.Delete(ctx, "in/", clientv3.WithRange("in/2"))
			s.must(err)
			_, err = client.RoleAdd(ctx, fmt.Sprint("role", s.put(voter, "in/last", "x")))
			s.must(err)
		}
		return s.put(voter, "out/last", "x")
	}
	returns := func(files float64, prefix string, revisions ...int64) {
		t.Helper()
		s.must(partial.WaitHealthy(ctx))
		s.expectSameLists(partial, voter, prefix, revisions...)
		if got := s.metric(partial, installs); got != files {
			t.Fatalf("it took %v files, and should need %v", got, files)
		}
	}

	s.must(partial.Terminate(ctx))
	last := churn()
	s.must(partial.Start())
	returns(0, "in/", 0, last/5, last/3, last/2, last-1)
	s.awaitMetric(partial, partialAudits, 1)

	partial.Kill()
	floor := (last + churn()) / 2
	_, err := client.Compact(ctx, floor, clientv3.WithCompactPhysical())
	s.must(err)
	s.must(partial.Start())
	returns(1, "in/", 0, floor-1, floor, floor+1, floor+200)

	partial.Pause() // until its queue has been dropped
	s.fill(voter, "in/large/", 96, 256<<10)
	partial.Resume()
	returns(1, "in/", 0, floor)

	s.runWith("--follow-prefix=out/", partial)
	returns(1, "out/", 0, floor)
	s.Partition(cluster.Reset, partial)
	if value, err := s.tryGet(partial, "out/last", true); err != nil || value != "x" {
		t.Errorf("cut off, a read of the new prefix gave %q, %v", value, err)
	}
}

// Promises: read-11.
func TestPartialReplicasKeepEveryPromiseThroughASwapAnElectionAndTheirUpstreamsDeath(t *testing.T) {
	s := start(t, 3, append(shortLog, auditOften)...)
	partials := []*node{s.startPartial(torture.Prefixes(3)...), s.startPartial(torture.Prefixes(4)...)}
	s.underLoad(torture.Load{Rate: 300, PartialReplicas: len(partials)}, func() {
		upstream := s.feederOfPartials()
		upstream.Kill()
		s.allServe(partials...)
		s.run(upstream)
		s.whole(upstream)

		leader, followers := s.roles()
		leader.Kill()
		s.allServe(partials...)
		s.run(leader)

		s.lag(partials[0])
		s.restartAllWith(auditOften, s.Voters()...) // so that none can send it deltas
		s.Heal()
		s.awaitMetric(partials[0], installs, 2)
		s.allServe(partials[0], followers[0])
		s.awaitMetric(partials[0], partialAudits, s.metric(partials[0], partialAudits)+1)
	})
	s.keepTheirDisks(partials...)
}

func TestNoWriteThroughAPartialReplicaEndsUnknownWhenTheLeaderOrItsUpstreamDies(t *testing.T) {
	s := start(t, 5)
	partial := s.startPartial("count/")
	leader, followers := s.roles()
	s.countThrough(func() { s.replaceLeader(leaderFailures["killed"], leader, followers[0]) }, partial)
	s.countThrough(func() {
		s.feederOfPartials().Kill()
		s.put(partial, "after", "")
	}, partial)
}

// Promises: read-11.
func TestPartialReplicaNeverPassesForAWholeOne(t *testing.T) {
	s := start(t, 1)
	s.put(s.Node(0), "out/key", "x")
	partial, twin, other, whole := s.startPartial("in/"), s.startPartial("in/"), s.startPartial("other/"), s.startReader()
	client, ctx := s.goClient(partial), s.within(patience)

	_, hashErr := client.HashKV(ctx, partial.ClientURL, 0)
	for _, err := range []error{hashErr, partial.SaveBackup(ctx, filepath.Join(t.TempDir(), "backup"))} {
		if err == nil || !strings.Contains(err.Error(), "--follow-prefix") {
			t.Errorf("a call about the whole store gave %v", err)
		}
	}
	_, err := client.Defragment(ctx, partial.ClientURL)
	s.must(err)

	for asked, want := range map[*node][]string{partial: {partial.Name, twin.Name}, other: {other.Name}, whole: {whole.Name}} {
		s.eventually("discovery at "+asked.Name, func() error {
			list, err := pb.NewClusterClient(asked.Conn()).MemberList(ctx, &pb.MemberListRequest{})
			var got []string
			for _, m := range list.GetMembers() {
				got = append(got, m.Name)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				return errors.Join(err, fmt.Errorf("it names %q", got))
			}
			return nil
		})
	}

	s.eventually("the status tells the kinds apart", func() error {
		table, err := s.command(whole, "status")
		if strings.Count(table, "partial replica") != 3 || strings.Count(table, "read replica") != 1 {
			return errors.Join(err, errors.New(table))
		}
		return nil
	})

	below, err := s.AddReadReplica(partial)
	s.must(err)
	s.awaitLog(below, "not in a cluster yet")
	if value, err := s.tryGet(below, "out/key", true); err == nil {
		t.Errorf("a read replica that can reach only a partial one answered %q", value)
	}

	s.must(partial.Terminate(ctx))
	files, err := filepath.Glob(filepath.Join(liveDisk(partial).State(), "state-*.db"))
	s.must(err)
	for _, args := range [][]string{
		{"accept", "--data-dir", partial.DataDir},
		{"snapshot", "restore", files[0], "--skip-hash-check", "--allow-missing-writes", "--data-dir", t.TempDir()},
	} {
		if output, err := exec.CommandContext(ctx, clustertest.Binary(t), args...).CombinedOutput(); err == nil || !strings.Contains(string(output), "--follow-prefix") {
			t.Errorf("%s gave %v: %s", args[0], err, output)
		}
	}
}

// Promises: read-11.
func TestPartialReplicaGivesNoWrongAnswerAfterARollback(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]int{"in the same term": 0, "in a later term": 2} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			r := s.rollBackUnder(s.startPartial("saved"), 0, restarts)
			r.overtake()
			r.run(r.reader)
			r.must(r.firstAnswer(""))
			r.kept(r.reader, "*")
		})
	}
	t.Run("from a feed that it reads afterwards", func(t *testing.T) {
		s := start(t, 1)
		voter := s.Node(0)
		disk := s.picture(voter)
		r := rolledBackVoter{s, voter, s.startPartial("saved", "lost/")}
		s.put(voter, "saved", "before the rollback")
		s.expectApplied("saved", "before the rollback", r.reader)
		r.reader.Pause()
		s.fill(voter, "lost/", 10*lostWrites, 8<<10)
		r.rollBackTo(disk, s.status(voter).RaftAppliedIndex-lostWrites)
		s.must(r.answersOnWaking())
	})
}

func TestPartialReplicaAnswersNothingFromADisputeUntilItHasANewFile(t *testing.T) {
	s := start(t, 2)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	partial := s.startPartial("key")
	var files float64
	s.disputeAndForget(right, wrong, func() {
		s.disputed(partial)
		files = s.metric(partial, installs)
	})
	s.expect("key", "right", partial)
	s.eventually("it takes a new file", func() error {
		if s.metric(partial, installs) == files && !strings.Contains(partial.Log(), "cannot be trusted") || s.metric(partial, inDispute) != 0 {
			return errors.New("it has the old one")
		}
		return nil
	})
}

func TestPartialReplicaThatDiffersFromItsUpstreamTakesANewFile(t *testing.T) {
	s := start(t, 1)
	s.put(s.Node(0), "key", "right")
	partial := s.startPartial("key")
	s.tamperWith(partial, &pb.AuthRoleAddRequest{Name: "stray"})
	s.run(partial)
	s.awaitLog(partial, "its upstream's")
	s.expect("key", "right", partial)
	if roles, err := s.goClient(partial).RoleList(s.within(patience)); err != nil || len(roles.Roles) > 0 {
		t.Errorf("its roles are %v, %v", roles, err)
	}
}

func TestPartialReplicasFileGoesOnFromWhereItsLinkBroke(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	partial := s.startPartial("k/")
	s.must(partial.Wipe())
	s.fill(voter, "k/", fileBytes>>16, 1<<16)
	s.SetLinks(s.Voters(), []*node{partial}, slowLink)
	s.run(partial)
	const receivedBytes = "etcd_network_peer_received_bytes_total"
	s.awaitMetric(partial, receivedBytes, fileBytes/2)
	s.Partition(cluster.Reset, partial)
	if s.metric(partial, installs) != 0 {
		t.Fatal("the transfer ended too soon for this test")
	}
	s.awaitLog(partial, "left an upstream")
	s.put(voter, "k/later", "x")
	s.Heal()
	s.awaitMetric(partial, partialAudits, 1)
	if got := s.metric(partial, receivedBytes); got > fileBytes*5/4 || s.metric(partial, installs) != 1 {
		t.Errorf("it has received %v bytes for a file of %d", got, fileBytes)
	}
	s.expectSameLists(partial, voter, "k/", 0)
}

func TestEmptyClusterStopsAnsweringOnceItHearsAPartialReplica(t *testing.T) {
	s := start(t, 1, defaultToken)
	voter := s.Node(0)
	s.put(voter, "saved", "yes")
	partial := s.startPartial("other")
	s.awaitIdentity(partial, func(id datadir.Identity) bool { return !id.Met.At.IsZero() })
	s.must(partial.Terminate(s.within(patience)))
	s.wipe(voter)
	s.run(voter)
	s.put(voter, "between", "yes")
	s.run(partial)
	s.awaitLog(voter, "refusing clients")
}

// The upstream keeps the view from before a compaction for a moment, which an operator cannot know.
func TestUpstreamOfAPartialReplicaPurgesACompactedValue(t *testing.T) {
	s := start(t, 1)
	voter, partial := s.Node(0), s.startPartial("key")
	client, ctx := s.goClient(voter), s.within(patience)
	const secret = "a value that must leave the disk"
	s.put(voter, "key", secret)
	s.expect("key", secret, partial)
	defragment := func(n *node) {
		_, err := client.Defragment(ctx, n.ClientURL)
		s.must(err)
	}
	defragment(voter) // which puts it in the file
	s.put(voter, "key", "")
	_, err := client.Compact(ctx, s.put(voter, "key", ""))
	s.must(err)
	for _, n := range s.Nodes() {
		defragment(n)
		files, err := filepath.Glob(filepath.Join(liveDisk(n).State(), "state-*.db"))
		s.must(err)
		if content, err := os.ReadFile(files[len(files)-1]); err != nil || strings.Contains(string(content), secret) {
			t.Errorf("the file of %s still has the value (%v)", n.Name, err)
		}
	}
}
