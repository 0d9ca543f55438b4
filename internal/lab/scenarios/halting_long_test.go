//go:build faults

package scenarios

// A peer that halts for a moment is taken for silent. That must cost a list some time, and not the list.

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// halt outlasts a list's patience with a peer, and neither a connection's nor a feed's.
const halt = 450 * time.Millisecond

// haltFor pauses nodes while the test goes on.
func (s *stage) haltFor(d time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.Pause()
	}
	resumed := make(chan struct{})
	time.AfterFunc(d, func() {
		defer close(resumed)
		for _, n := range nodes {
			n.Resume()
		}
	})
	s.t.Cleanup(func() { <-resumed })
}

// beginScanThatOnlyItsPinServes returns once the state of a scan of the crowd has been compacted everywhere.
// It lets the leaf catch up once the scan has begun.
func (s *stage) beginScanThatOnlyItsPinServes(leader, leaf *node, release func()) (finish func()) {
	rest := s.beginScan(leaf, prefix("crowd/"))
	release()
	want := s.list(leader, prefix("crowd/"))
	s.put(leader, string(crowdKey(99_999)), "newer")
	compacted := s.compact(leader)
	s.must(leaf.WaitMetric(s.within(3*patience), compactedBelow, float64(compacted)))
	return func() { rest(want) }
}

func TestRelayedScanOutlastsAHaltOfThePeerWithItsPin(t *testing.T) {
	s, leader, middle, leaf, long := startTwoHopsDown(t)
	release := s.holdRevision(leaf)
	_, err := pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	finish := s.beginScanThatOnlyItsPinServes(leader, leaf, release)
	s.haltFor(halt, append(s.Voters(), middle)...)
	finish()
}

func TestScanOutlastsAHaltOfARelayThatHasItsPin(t *testing.T) {
	s, leader, middle, leaf, long := startTwoHopsDown(t)
	release := s.holdRevision(leaf)
	reply, err := pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	s.must(middle.WaitMetric(s.within(3*patience), currentRevision, float64(reply.Header.Revision)))
	finish := s.beginScanThatOnlyItsPinServes(leader, leaf, release)
	s.holdRevision(middle)
	_, err = pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	s.haltFor(halt/2, middle) // so that the leaf's next round is answered
	finish()
}

func TestSortedListGetsPastFollowersThatKeepHalting(t *testing.T) {
	f := startAlone(t, 5, wholeFiles...).beginFetching(fillSmall, nothing)
	followers, behind := f.Others(f.leader, f.behind), []*node{f.behind}
	smooth := cluster.Link{BytesPerSecond: 256 << 10, PacketBytes: 1500}
	f.SetLinks(f.Others(f.behind), behind, smooth)
	sorted := prefix("small/")
	sorted.SortTarget, sorted.SortOrder = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
	var got *pb.RangeResponse
	f.eventually("a list is answered", func() error {
		time.Sleep(2 * time.Second) // a reply that was given up has left the link
		var list errgroup.Group
		ctx := f.within(patience)
		list.Go(func() (err error) {
			got, err = pb.NewKVClient(f.behind.Conn()).Range(ctx, sorted)
			return err
		})
		time.Sleep(halt) // the reply is under way, and the time for finding a helper is over
		f.SetLinks(followers, behind, cluster.Link{Cut: cluster.BlackHole})
		time.Sleep(halt)
		f.SetLinks(followers, behind, smooth)
		return list.Wait()
	})
	f.sameList(got, f.list(f.leader, sorted))
	f.finish()
}

func TestAHaltingPeerThatGoesSilentDelaysNoListByOver500ms(t *testing.T) {
	f := startAlone(t, 5, wholeFiles...).beginFetching(fillSmall, nothing)
	for range 2 { // the links deliver in bursts, so each peer is taken for silent and then heard
		f.list(f.behind, prefix("small/"))
	}
	f.list(f.behind, prefix("k"))
	f.must(f.listPastSilentPeers(500 * time.Millisecond))
}
