//go:build faults

package scenarios

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The election timeout has a silent peer's connection last 10 s, and a list's patience does not
// follow it. That leaves room for a busy machine. A test in serve/read holds the 500 ms, on a fake clock.
func TestAForwardedListDoesNotWaitForASilentPeersConnectionToEnd(t *testing.T) {
	f := startAlone(t, 5, append([]string{"--election-timeout=10000"}, wholeFiles...)...).beginFetching(nothing, nothing)
	for range 4 { // these connect to each helper, and unlike a list take none for silent
		f.expect("k", "old", f.behind)
	}
	f.must(f.listPastSilentPeers(5 * time.Second))
}

// listPastSilentPeers pauses two followers, and returns an error if a list then takes over the limit.
func (f fetching) listPastSilentPeers(limit time.Duration) error {
	for _, n := range f.Others(f.leader, f.behind)[:2] {
		n.Pause()
	}
	var lists errgroup.Group
	for range 8 {
		ctx := f.within(patience)
		lists.Go(func() error {
			began := time.Now()
			_, _ = pb.NewKVClient(f.behind.Conn()).Range(ctx, prefix("k")) // a refusal would be in time too
			if took := time.Since(began); took > limit {
				return fmt.Errorf("a list of one key took %v", took)
			}
			return nil
		})
	}
	return lists.Wait()
}

func fillSmall(f fetching) { f.fill(f.leader, "small/", 300, 1500) }

// Each piece takes seconds, which must not pass for silence.
func TestAForwardedListCrossesASlowLink(t *testing.T) {
	f := startFetching(t, fillSmall, nothing)
	f.SetLinks(f.Others(f.behind), []*node{f.behind}, cluster.Link{BytesPerSecond: 128 << 10, PacketBytes: 1500})
	f.sameList(f.list(f.behind, prefix("small/")), f.list(f.leader, prefix("small/")))
	f.finish()
}

// startTwoHopsDown returns a long write, and a read replica that reaches the voters only through another.
func startTwoHopsDown(t *testing.T) (s troubled, leader, middle, leaf *node, long *pb.TxnRequest) {
	t.Helper()
	s, leader, _ = startTroubledCrowd(t, 100_000)
	long = s.longWrite(leader, 3*longestReadGap)
	long.Success = append(long.Success, compareCrowd().Success...) // so that it makes a revision
	middle = s.startReader()
	leaf, err := s.AddReadReplica(middle)
	s.must(err)
	s.SetLinks([]*node{leaf}, s.Voters(), cluster.Link{Cut: cluster.Reset})
	s.awaitMetric(leaf, "swapline_tree_depth", 2)
	s.must(leaf.WaitHealthy(s.within(patience)))
	return s, leader, middle, leaf, long
}

func TestReadReplicaTwoHopsDownAnswersDuringALongCommand(t *testing.T) {
	s, leader, _, leaf, long := startTwoHopsDown(t)
	var write errgroup.Group
	var shown atomic.Bool
	ctx := s.within(3 * patience)
	write.Go(func() error {
		defer shown.Store(true)
		reply, err := pb.NewKVClient(leader.Conn()).Txn(ctx, long)
		if err != nil {
			return err
		}
		return leaf.WaitMetric(ctx, currentRevision, float64(reply.Header.Revision))
	})
	var fault error
	if silence := s.longestSilence(leaf, shown.Load); silence > longestReadGap {
		fault = fmt.Errorf("no read was answered for %v", silence)
	}
	s.must(write.Wait())
	s.must(fault)
}

func TestReadsPassedUpDuringALongCommandAreCurrentAndOutlastIt(t *testing.T) {
	s, leader, _, leaf, long := startTwoHopsDown(t)
	release := s.holdRevision(leaf)
	reply, err := pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	sorted := prefix("compared")
	sorted.SortTarget, sorted.SortOrder = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
	for _, request := range []*pb.RangeRequest{{Key: []byte("compared")}, prefix("compared"), sorted} {
		if got := s.list(leaf, request); got.Count != 1 || got.Header.Revision < reply.Header.Revision {
			t.Fatalf("%v got %v, after a write at revision %d", request, got, reply.Header.Revision)
		}
	}
	finish := s.beginScan(leaf, prefix("crowd/"))
	if s.metric(leaf, currentRevision) >= float64(reply.Header.Revision) {
		t.Fatal("the read replica has finished the command, so the test shows nothing")
	}
	release()
	want := s.list(leader, prefix("crowd/"))
	s.put(leader, string(crowdKey(99_999)), "newer")
	compacted := s.compact(leader)
	s.must(leaf.WaitMetric(s.within(3*patience), compactedBelow, float64(compacted)))
	finish(want)
}
