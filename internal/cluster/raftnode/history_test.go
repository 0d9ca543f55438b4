package raftnode

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// expectConflict checks whether an event stops the node. The played members exchange no sides, so it stops alone.
func (r *rig) expectConflict(want bool, event func()) {
	r.t.Helper()
	before := r.Store.LastIndex()
	event()
	r.tasks.Go(func() { r.stop(r.forks.Run(r.ctx)) })
	if want {
		r.await(func() bool { return len(r.Store.Identity().Marks) > 0 })
		storetest.Equal(r.t, "last index", r.Store.LastIndex(), before)
	} else {
		time.Sleep(100 * time.Millisecond) // a mark would come within an exchange on loopback
		storetest.Equal(r.t, "marked", r.Store.Forked(), false)
	}
	must(r.t, context.Cause(r.ctx)) // it keeps its disk
}

// The node has committed entries 2 to 5 in term 2, and member 3 leads in term 3.
//
// Promises: fork-1.
func TestALeaderThatLacksCommittedEntriesIsNotFollowed(t *testing.T) {
	appends := func(index, logTerm, term, count uint64) func(*rig) {
		return func(r *rig) { r.hear(raftpb.MsgApp, 3, 3, entriesAfter(index, logTerm, term, count, index)) }
	}
	offers := func(index, term uint64, boundaries ...uint64) func(*rig) {
		return func(r *rig) {
			r.hear(raftpb.MsgSnap, 3, 3, &raftpb.Message{Snapshot: &raftpb.Snapshot{
				Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}, Data: appendNumbers(nil, boundaries...),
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
			r := startRigAt(t, compat.Third, true)
			r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 4, 5))
			r.expectConflict(c.differs, func() { c.leader(r) })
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
	asked := r.awaitQuestion()
	for _, commit := range []uint64{4, 6} {
		must(t, r.serveAnswer(3, appendNumbers(nil, asked.Boot, asked.Number, 3, commit, 1, 2, 3)))
	}
	storetest.Equal(t, "read index", <-outcome, 6)
}

// appendOf returns the first count entries of a leader in term 2 whose epoch has this ID, from index on.
// Those at the changed indexes are not the usual ones.
func (r *rig) appendOf(id, count, index uint64, changed ...uint64) *raftpb.Message {
	m := entriesAfter(1, 1, 2, count, 1)
	m.Entries[0].Data = state.OpenEpoch(id, 1)
	for _, i := range changed {
		m.Entries[i-2].Data = storetest.Put(1000 + i)
	}
	all := m.Entries
	leader := datadir.Extend(r.Store.History().Through(1), all)
	m.Type, m.Index, m.LogTerm, m.Entries = raftpb.MsgApp.Enum(), new(index-1), new(leader.At(index-1).Term), m.Entries[index-2:]
	nameHistory(m, leader, all)
	return m
}

// Raft would take the entries that the node has for the second leader's, and commit them.
//
// Promises: fork-1.
func TestASecondLeaderInOneTermIsNotFollowed(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, r.appendOf(72, 4, 2))
	r.hear(raftpb.MsgApp, 2, 2, r.appendOf(72, 5, 6))
	must(t, context.Cause(r.ctx))
	r.expectConflict(true, func() { r.hear(raftpb.MsgApp, 3, 2, r.appendOf(99, 6, 7)) })
	storetest.Equal(t, "last index", r.Store.LastIndex(), 6)
}

// Promises: fork-1.
func TestASecondLeaderInOneTermConfirmsNoRead(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, r.appendOf(72, 4, 2))
	outcome := make(chan uint64)
	go func() {
		index, _ := r.ReadIndex(t.Context())
		outcome <- index
	}()
	asked := r.awaitQuestion()
	for i, id := range []uint64{99, 72} {
		frame := pollReply{question: asked, Term: 2, Commit: uint64(3 + i), Epoch: id, voters: []uint64{1, 2, 3}}.frame()
		must(t, r.serveAnswer(2, frame[1:]))
	}
	storetest.Equal(t, "read index", <-outcome, 4)
}

// The node was left out of the revert, and has the leader's lost entries up to 5.
//
// Promises: fork-3.
func TestALeaderThatWasRevertedWithItsMemoryIsNotFollowed(t *testing.T) {
	for name, c := range map[string]struct {
		count, from, changed uint64
		forked               bool
	}{
		"an append after the fork":            {6, 6, 4, true},
		"a probe after the fork":              {3, 5, 4, true},
		"an append that ends within the log":  {3, 3, 4, true},
		"an append that passes the log's end": {6, 3, 5, true},
		"a revert to after the log's end":     {6, 3, 6, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hear(raftpb.MsgApp, 2, 2, r.appendOf(72, 4, 2))
			r.expectConflict(c.forked, func() { r.hear(raftpb.MsgApp, 2, 2, r.appendOf(72, c.count, c.from, c.changed)) })
		})
	}
}

// Promises: fork-3.
func TestALeaderThatWasRevertedWithItsMemoryConfirmsNoRead(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, r.appendOf(72, 4, 2))
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{Commit: new(uint64(3))})
	outcome := make(chan uint64)
	go func() {
		index, _ := r.ReadIndex(t.Context())
		outcome <- index
	}()
	asked := r.awaitQuestion()
	for i, digest := range []epoch.Digests{epoch.DigestAt(3, 99), r.Store.History().Digests} {
		frame := pollReply{question: asked, Term: 2, Commit: uint64(3 + i), Epoch: 72, digest: digest, voters: []uint64{1, 2, 3}}.frame()
		must(t, r.serveAnswer(2, frame[1:]))
	}
	storetest.Equal(t, "read index", <-outcome, 4)
}

func TestALeadersFirstEntryOpensItsEpochWhereverItGoes(t *testing.T) {
	r := newRig(t)
	r.lead()
	opened, view := r.Store.History().Newest(), r.Store.Backend.Pin()
	defer view.Release()
	file, err := state.Epochs(view)
	must(t, err)
	storetest.Equal(t, "it has an ID", opened.First == 2 && opened.ID != 0, true)
	storetest.Equal(t, "the file's epoch", file.Newest(), opened)
	for m := range r.heard[2] {
		if len(m.GetEntries()) > 0 {
			named, err := epoch.Decode(m.GetContext())
			must(t, err)
			storetest.Equal(t, "the epoch that the append names", named.Newest(), opened)
			storetest.Equal(t, "that of its entry", state.Command(m.Entries[0].GetData()).Epoch(2, 2), opened)
			return
		}
	}
}

// Both sides of a fork can admit one blank disk, under one ID.
func TestABlankMemberKeepsToTheHistoryThatAdmittedIt(t *testing.T) {
	disk, err := storetest.Open(t, t.TempDir(), store.Retention{})
	must(t, err)
	must(t, disk.UpdateIdentity(func(id *datadir.Identity) { id.Admitted = epoch.Entry(9, 2, 72) }))
	for id, want := range map[uint64]bool{72: false, 99: true} {
		probe := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(uint64(9))}
		nameHistory(probe, epoch.Entry(5, 2, id), nil)
		h := &historian{node: &Node{Options: Options{Store: disk.Store}}}
		storetest.Equal(t, "forked", h.conflictsWith(probe), want)
	}
}

// The leader was reverted with its memory, and no append has crossed the link since.
//
// Promises: fork-3.
func TestALeaderStopsOnceAFollowerReportsMoreOfItsTerm(t *testing.T) {
	r := newRig(t)
	r.lead()
	own := r.Store.History()
	longer := report{Term: 2, Last: own.Last + 1, LastTerm: own.Newest().Term}
	r.expectConflict(true, func() { r.historian.hear(2, longer) })
	r.drive(func() { storetest.Equal(t, "its read index", r.ownAnswer().Commit, 0) })
}

// The leader was reverted with its memory to when it had yet to commit an entry that it then acknowledged.
//
// Promises: fork-3.
func TestALeaderReadsFromAHigherCommitIndexThatFits(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.drive(func() { must(t, r.raft.Propose(storetest.Put(3))) })
	own := r.Store.History()
	for _, id := range []uint64{99, own.Newest().ID} {
		r.historian.hear(2, report{Term: 2, Last: own.Last, LastTerm: 2, Committed: position{own.Last, 2}, Epoch: id})
		r.drive(func() {
			storetest.Equal(t, "the read index covers the entry", r.ownAnswer().Commit == own.Last, id != 99)
		})
	}
}

func (r *rig) ownAnswer() pollReply {
	reply, _ := r.polls.reply(question{})
	return reply
}
