//go:build faults

package scenarios

// A peer that halts for a moment is taken for silent. That must cost a list some time, and not the list.

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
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
func (s *stage) beginScanThatOnlyItsPinServes(leader, leaf *node) (finish func()) {
	rest := s.beginScan(leaf, prefix("crowd/"))
	want := s.list(leader, prefix("crowd/"))
	s.put(leader, string(crowdKey(99_999)), "newer")
	compacted := s.compact(leader)
	s.must(leaf.WaitMetric(s.within(3*patience), compactedBelow, float64(compacted)))
	return func() { rest(want) }
}

func TestRelayedScanOutlastsAHaltOfThePeerWithItsPin(t *testing.T) {
	s, leader, _, leaf, long := startTwoHopsDown(t)
	_, err := pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	finish := s.beginScanThatOnlyItsPinServes(leader, leaf)
	s.haltFor(halt, s.Voters()...)
	finish()
}

func TestScanOutlastsAHaltOfARelayThatHasItsPin(t *testing.T) {
	s, leader, middle, leaf, long := startTwoHopsDown(t)
	reply, err := pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	s.must(middle.WaitMetric(s.within(3*patience), currentRevision, float64(reply.Header.Revision)))
	finish := s.beginScanThatOnlyItsPinServes(leader, leaf) // the leaf gets the command only now
	_, err = pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), long)
	s.must(err)
	s.haltFor(halt/2, middle) // so that the leaf's next round is answered
	finish()
}

func TestAHaltingPeerThatGoesSilentDelaysNoListByOver500ms(t *testing.T) {
	f := startAlone(t, 5, shortLog...).beginFetching(fillSmall, nothing)
	for range 2 { // the links deliver in bursts, so each peer is taken for silent and then heard
		f.list(f.behind, prefix("small/"))
	}
	knownbug.FailsAtTimes(t, f.listPastSilentPeers())
}
