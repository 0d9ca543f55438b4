package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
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
		"plain writes": {func(*rig) {}, true},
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
