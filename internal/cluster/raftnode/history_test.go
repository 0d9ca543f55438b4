package raftnode

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// The node has committed entries 2 to 5 in term 2, and member 3 leads in term 3.
func TestALeaderThatLacksCommittedEntriesIsNotFollowed(t *testing.T) {
	appends := func(index, logTerm, term, count uint64) func(*rig) {
		return func(r *rig) { r.hear(raftpb.MsgApp, 3, 3, entriesAfter(index, logTerm, term, count, index)) }
	}
	offers := func(index, term uint64, landmarks ...uint64) func(*rig) {
		return func(r *rig) {
			r.hear(raftpb.MsgSnap, 3, 3, &raftpb.Message{Snapshot: &raftpb.Snapshot{
				Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}, Data: appendNumbers(nil, landmarks...),
			}})
		}
	}
	for name, c := range map[string]struct {
		leader  func(*rig)
		differs bool
	}{
		"an append below the commit index":      {appends(3, 2, 3, 1), true},
		"an append across the commit index":     {appends(3, 2, 3, 5), true},
		"a probe at the commit index":           {appends(5, 3, 3, 0), true},
		"a probe from an older term":            {appends(4, 1, 3, 0), true},
		"an offer":                              {offers(4, 3), true},
		"a far offer from an older term":        {offers(90, 1), true},
		"a far offer whose term began too soon": {offers(90, 3, 4, 2, 5, 3), true},
		"a far offer that skips the term":       {offers(90, 3, 7, 1, 8, 3), true},
		"a far offer whose term began next":     {offers(90, 3, 1, 1, 2, 2, 5, 2, 6, 3), false},
		"a far offer of an earlier release":     {offers(90, 3), false},
		"a repeated append":                     {appends(1, 1, 2, 3), false},
		"the next append":                       {appends(5, 2, 3, 1), false},
		"a needless offer":                      {offers(4, 2), false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 4, 5))
			c.leader(r)
			doubt, doubted := errors.AsType[*store.Doubt](context.Cause(r.ctx))
			storetest.Equal(t, "in doubt", doubted, c.differs)
			storetest.Equal(t, "disk kept", doubted && doubt.Keep, c.differs)
		})
	}
}

func TestALeaderThatLacksCommittedEntriesConfirmsNoRead(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 4, 5))
	r.hear(raftpb.MsgHeartbeat, 3, 3, &raftpb.Message{})
	outcome := make(chan uint64)
	go func() {
		index, _ := r.ReadIndex(t.Context())
		outcome <- index
	}()
	r.await(func() bool { return len(r.polls.waiting) == 1 })
	for _, commit := range []uint64{4, 6} {
		must(t, r.servePoll(3, frameAnswer, appendNumbers(nil, r.polls.boot, 1, 3, commit, 1, 2, 3)))
	}
	storetest.Equal(t, "read index", <-outcome, 6)
}
