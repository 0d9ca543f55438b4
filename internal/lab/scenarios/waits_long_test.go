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
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestASilentPeerDelaysNoForwardedListByOver500ms(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	f.list(f.behind, prefix("k"))
	for _, n := range f.Others(f.leader, f.behind)[:2] {
		n.Pause()
	}
	var lists errgroup.Group
	for range 8 {
		ctx := f.within(patience)
		lists.Go(func() error {
			began := time.Now()
			_, _ = pb.NewKVClient(f.behind.Conn()).Range(ctx, prefix("k")) // a refusal would be in time too
			if took := time.Since(began); took > 500*time.Millisecond {
				return fmt.Errorf("a list of one key took %v", took)
			}
			return nil
		})
	}
	knownbug.FailsAtTimes(t, lists.Wait())
}

func TestReadReplicaTwoHopsDownAnswersDuringALongCommand(t *testing.T) {
	s, leader, _ := startCrowded(t, 100_000)
	long := s.longWrite(leader, 3*longestReadGap)
	long.Success = append(long.Success, compareCrowd().Success...) // so that it makes a revision
	leaf, err := s.AddReadReplica(s.startReader())
	s.must(err)
	s.SetLinks([]*node{leaf}, s.Voters(), cluster.Link{Cut: cluster.Reset})
	s.awaitMetric(leaf, "swapline_tree_depth", 2)
	s.must(leaf.WaitHealthy(s.within(patience)))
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
	knownbug.FailsAtTimes(t, fault)
}
