package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestPatienceWithALeaderFollowsItsRhythmAndItsDistance(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.drive(func() {
		s := &r.silence
		r.Routes.SetRoundTrip(0)
		storetest.Equal(t, "with a new leader", s.patience(), r.ElectionTimeout*2/5)
		s.ledSince.beat(s.ledSince.last().Add(-r.ElectionTimeout))
		s.note(50 * time.Millisecond)
		storetest.Equal(t, "with a punctual one", s.patience(), 200*time.Millisecond)
		s.note(150 * time.Millisecond)
		s.note(100 * time.Millisecond)
		storetest.Equal(t, "with one that has been late", s.patience(), 450*time.Millisecond)
		s.note(r.ElectionTimeout)
		storetest.Equal(t, "with one that has been very late", s.patience(), r.ElectionTimeout*2/5)
		s.worstAt = s.worstAt.Add(-2 * latenessMemory)
		r.Routes.SetRoundTrip(100 * time.Millisecond)
		storetest.Equal(t, "with a distant one that was late long ago", s.patience(), 600*time.Millisecond)
	})
}

// Promises: slow-5.
func TestALeaderIsGivenUpOnlyIfNothingOfItLiesUnread(t *testing.T) {
	r := newRig(t)
	close(r.joined)
	defer r.link(2, greeting{})()
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.silence.ledSince.beat(time.Now().Add(-r.ElectionTimeout))
	// The rig's heartbeat interval is a minute.
	in := &inlet{conn: r.inlet(2).conn}
	in.pulse.beat(time.Now().Add(-r.HeartbeatInterval))
	r.inlets.newest.Store(uint64(2), in)

	in.handling.Store(true)
	r.silence.watch(in, 2, 2)
	r.drive(func() { storetest.Equal(t, "leader while behind with it", r.raft.BasicStatus().Lead, 2) })

	in.handling.Store(false)
	in.pulse.beat(time.Now().Add(-r.HeartbeatInterval))
	began := time.Now()
	r.tasks.Go(func() { r.silence.watch(in, 2, 2) })
	r.await(func() bool { return r.raft.BasicStatus().RaftState == raft.StatePreCandidate })
	if took := time.Since(began); took < 200*time.Millisecond {
		t.Errorf("stood for election when the leader was %v late", took)
	}
}
