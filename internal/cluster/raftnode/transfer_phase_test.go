package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func (r *rig) expectPhase(want phase, needsLogAfter uint64) {
	r.t.Helper()
	r.drive(func() {
		if got, holds := r.transfers.phase, r.transfers.needsLogAfter(); got != want || holds != needsLogAfter {
			r.t.Errorf("%v and holding the log after %d, want %v and %d", got, holds, want, needsLogAfter)
		}
	})
}

// offer has member 2, the leader in term 2, say that its log starts after index.
func (r *rig) offer(index uint64) {
	r.hear(raftpb.MsgSnap, 2, 2, &raftpb.Message{Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(2))}}})
}

func (r *rig) steer() { r.drive(func() { r.transfers.steer(r.raft.BasicStatus()) }) }

func TestAFetchEndsOnceTheEntriesArriveAfterAll(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.offer(1)
	r.expectPhase(idle, 0)
	r.offer(5)
	r.offer(9)
	r.expectPhase(fetching, 5)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 4, 4))
	r.steer()
	r.expectPhase(fetching, 5)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(5, 2, 2, 0, 5))
	r.steer()
	r.await(func() bool { return r.transfers.phase == idle })
}

func TestATransferGoesThroughEachPhaseAndCanBeginAgain(t *testing.T) {
	r := newRig(t)
	r.showStaged(20, 2, 2, r.trio...)
	r.expectPhase(staged, 0) // until there is a leader to acknowledge it to
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.steer()
	r.offer(30)
	r.expectPhase(accepted, 0)
	r.sync()
	r.expectPhase(replaying, 20)
	r.offer(30)
	r.expectPhase(fetching, 30)
}

func TestAFileThatTheLogHasOvertakenIsDropped(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 30, 25))
	r.showStaged(20, 2, 2, r.trio...)
	r.expectPhase(idle, 0)
	r.sync()
	storetest.Equal(t, "last index", r.Store.LastIndex(), 31)
}

func TestAnAcceptedFileCannotBeGivenUp(t *testing.T) {
	defer func() { storetest.Equal(t, "panic", recover(), "a transfer went from accepted to idle") }()
	(&transfers{phase: accepted, file: new(fetchedFile)}).enter(idle, nil)
}
