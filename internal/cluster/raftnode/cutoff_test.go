package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestAVoterIsNotTakenToAwaitAnElectionThatIsOver(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.peers.record(3, report{Vitals: health.Vitals{Measured: true}})
	storetest.Equal(t, "a majority, with a report of no leader from the time of the election", r.mayHearMajority(), false)
	r.silence.ledSince.beat(time.Now().Add(-r.ElectionTimeout))
	storetest.Equal(t, "a majority, with one from long after it", r.mayHearMajority(), true)
}
