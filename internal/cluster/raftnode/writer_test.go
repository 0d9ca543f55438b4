package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

func TestAVoterTellsItsPeersOfItsTimedWait(t *testing.T) {
	r := newRig(t)
	r.drive(func() {
		r.UnprovenWait = time.Minute
		if _, told, err := decodeFrame(r.reporter.report().frame()); err != nil || !told.TimedWait {
			t.Errorf("the report says %+v, %v", told, err)
		}
	})
}

// Promises: disk-5.
func TestOneSyncIsEnoughOnlyWhereADiskMustBeProven(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(r *rig)
		want    bool
	}{
		"keep-alives":  {func(r *rig) { r.writer.append(renewalAfter(2).GetEntries(), nil) }, true},
		"a write":      {func(r *rig) { r.writer.append(entriesAfter(2, 2, 2, 1, 2).GetEntries(), nil) }, false},
		"a sole voter": {func(r *rig) { r.voters = r.voters[:1] }, false},
		"a timed wait": {func(r *rig) { r.UnprovenWait = time.Minute }, false},
		"a peer's timed wait, which ends the wait for all": {func(r *rig) { r.peers.record(3, report{TimedWait: true}) }, false},
		"a voter that has not said how long it waits":      {func(r *rig) { r.peers.forget(3) }, false},
		"a new vote": {func(r *rig) {
			r.writer.append(nil, &raftpb.HardState{Term: new(uint64(3)), Vote: new(uint64(2)), Commit: new(uint64(2))})
		}, false},
		"a change of members that is not applied": {func(r *rig) {
			r.writer.append([]*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(3)), Term: new(uint64(2))}}, nil)
		}, false},
		"a change of members whose commit is not saved": {func(r *rig) { r.writer.saveCommit(2) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.lead()
			r.sync()
			r.peers.record(2, report{})
			r.peers.record(3, report{})
			r.mu.Lock()
			defer r.mu.Unlock()
			if c.arrange(r); r.writer.mayMarkLater() != c.want {
				t.Errorf("one sync is enough: %t, want %t", !c.want, c.want)
			}
		})
	}
}

// renewalAfter returns an append of keep-alives in term 2.
func renewalAfter(index uint64) *raftpb.Message {
	m := entriesAfter(index, 2, 2, 1, 1)
	m.Entries[0].Data = state.KeepAlives(nil)
	return m
}

// Promises: disk-5.
func TestAWriteWaitsForItsMarkAndAKeepAliveOnlyForThoseBeforeIt(t *testing.T) {
	r := newRig(t)
	r.peers.record(2, report{})
	r.peers.record(3, report{})
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 1, 1))
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 2")
	syncUnmarked := func(m *raftpb.Message) {
		r.hear(raftpb.MsgApp, 2, 2, m)
		must(t, r.writer.sync())
	}

	syncUnmarked(entriesAfter(2, 2, 2, 1, 1))
	syncUnmarked(entriesAfter(3, 2, 2, 0, 1)) // the leader asks again
	syncUnmarked(renewalAfter(3))
	r.expectSent(2, raftpb.MsgAppResp)
	must(t, r.writer.marker.mark())
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 4")

	syncUnmarked(renewalAfter(4))
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 5")
}
