package raftnode

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func changeEntry(t *testing.T) *raftpb.Entry {
	change, err := packMemberChange(state.ChangeMembers(state.Server, state.MemberChange{Kind: state.MemberPublish, ID: 1}))
	must(t, err)
	return change
}

// follow gives the node an entry 2 and then last, both from the leader of term 1.
func (r *rig) follow(last *raftpb.Entry, commit uint64) {
	m := entriesAfter(1, r.Store.Backend.Flushed().Term, 1, 1, commit)
	last.Index, last.Term = new(uint64(3)), new(uint64(1))
	m.Entries = append(m.Entries, last)
	r.hear(raftpb.MsgApp, 2, 1, m)
}

func TestNewLeaderHoldsReadsBackOnlyIfNobodyCanHavePublished(t *testing.T) {
	const held, commit = 1, 4
	for name, c := range map[string]struct {
		version compat.Version
		last    *raftpb.Entry
		want    uint64
	}{
		"keep-alives follow":  {compat.Third, &raftpb.Entry{Data: state.KeepAlives(nil)}, held},
		"a marker follows":    {compat.Third, &raftpb.Entry{}, commit},
		"a change follows":    {compat.Third, changeEntry(t), commit},
		"no marker is needed": {compat.Second, &raftpb.Entry{Data: state.KeepAlives(nil)}, commit},
	} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarted: ", restarted), func(t *testing.T) {
				r := newRig(t)
				r.follow(proto.CloneOf(c.last), 1)
				if restarted {
					r.drive(func() { r.Barrier.inherited, r.Barrier.released = r.Store.LastIndex(), 0 })
				}
				r.Barrier.Raise(apply.Long{Index: 2, Term: 1, Version: c.version})
				r.stand()
				r.sync()
				r.hear(raftpb.MsgVoteResp, 2, 2, &raftpb.Message{})
				r.drive(func() { storetest.Equal(t, "the read index", r.Barrier.readIndex(2, commit), c.want) })
				r.acknowledge(commit)
				r.drive(func() { storetest.Equal(t, "the read index afterwards", r.Barrier.readIndex(2, commit), commit) })
			})
		}
	}
}

func TestLongCommandIsPublishedOnlyOnceItsMarkerIsCommitted(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.write()
	r.acknowledge(3)
	lifted := make(chan error, 1)
	go func() { lifted <- r.Barrier.Lift(r.ctx, apply.Long{Index: 3, Term: 2, Version: compat.Third}) }()
	r.await(func() bool { return r.Store.LastIndex() == 4 })
	select {
	case err := <-lifted:
		t.Fatalf("it ended with %v while a new leader could lack the marker", err)
	case <-time.After(3 * liftPause):
	}
	r.acknowledge(4)
	must(t, <-lifted)
	storetest.Equal(t, "the last index", r.Store.LastIndex(), 4)
}

// Raft holds no election until the change is applied, so the command before it must not wait for a leader's word.
func TestOnlyAChangeOfMembersLiftsTheBarrierWithoutTheLeader(t *testing.T) {
	for name, c := range map[string]struct {
		last  *raftpb.Entry
		limit time.Duration
		want  error
	}{
		"a change": {changeEntry(t), time.Minute, nil},
		"a marker": {&raftpb.Entry{}, 5 * liftPause, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.follow(c.last, 3)
			ctx, cancel := context.WithTimeout(r.ctx, c.limit)
			defer cancel()
			for _, version := range []compat.Version{compat.Second, compat.Third} {
				storetest.Equal(t, "the outcome", r.Barrier.Lift(ctx, apply.Long{Index: 2, Term: 1, Version: version}), c.want)
			}
		})
	}
}

func TestEntriesThatLostAreNotCommittedDuringASwap(t *testing.T) {
	r := newRig(t)
	r.follow(&raftpb.Entry{Data: state.KeepAlives(nil)}, 1)
	r.hear(raftpb.MsgHeartbeat, 3, 2, &raftpb.Message{})
	r.showStaged(3, 2, 2, r.trio...)
	storetest.Equal(t, "raft's commit index", r.Status().Committed, 3)
	lost, err := r.Store.Log.Committed(2, searchBytes)
	must(t, err)
	storetest.Equal(t, "entries that pass for committed", len(lost), 0)
}
