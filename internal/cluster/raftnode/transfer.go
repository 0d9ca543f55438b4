package raftnode

// A follower that needs entries which the leader has trimmed gets a file:
//
//  1. The leader offers: its MsgSnap carries no file, only the oldest index that would do.
//  2. The follower fetches a file that new from any peer that is fit,
//     while every voter holds its log for it. Leaders may change meanwhile.
//  3. It shows raft the staged file as a MsgSnap from the current leader.
//  4. Only if raft hands that snapshot back does the writer swap the file in.
//
// One that has the entries, but is too slow to apply them, fetches a file unasked: see overtake.go.

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/state"
)

// offer is the leader's note that it told a follower to fetch a file.
type offer struct {
	index uint64
	at    time.Time
}

// offers is the leader's side. It is used inside drive.
type offers struct {
	node *Node
	open map[uint64]offer // by follower
}

// send passes raft's MsgSnap to a follower as an offer, which has an index and no data. The follower fetches the file itself.
func (o *offers) send(m *raftpb.Message) {
	n := o.node
	if n.links.sendMessage(m) {
		o.open[m.GetTo()] = offer{m.GetSnapshot().GetMetadata().GetIndex(), time.Now()}
	} else {
		n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

func (o *offers) expire() {
	for to, sent := range o.open {
		if time.Since(sent.at) > offerLifetime {
			delete(o.open, to)
			o.node.raft.ReportSnapshot(to, raft.SnapshotFailure)
		}
	}
}

// transfer is the follower's side. At most one file is on its way at a time. It is used inside drive.
type transfer struct {
	node *Node
	// needs is the oldest index that a file may have, or zero if none is needed.
	needs uint64
	// offer is the leader's last, which speaks for the entries that the file skips.
	offer *raftpb.Message
	// unasked is set if the log has the entries, and the file only spares the applier them.
	unasked bool
	// overtaking is set while such a file is being committed and published.
	overtaking bool
	// cancel is set while a file is being fetched.
	cancel context.CancelFunc
	// staged waits for raft's answer, and accepted for the writer.
	staged, accepted *fetchedFile
	// swapping is set from raft's acceptance until the file is published.
	swapping bool
	// replaying is set from then until the log has caught up with the peers'.
	replaying bool
}

type fetchedFile struct {
	snapshot.File
	members []state.Member
	history epoch.History
	// origin is the member whose applying made it.
	origin uint64
	// append is raft's order to store the file.
	append *raftpb.Message
}

func (t *transfer) busy() bool {
	return t.cancel != nil || t.staged != nil || t.swapping || t.overtaking
}

func (t *transfer) takeAccepted() *fetchedFile {
	file := t.accepted
	t.accepted = nil
	return file
}

func (t *transfer) discard() {
	for _, file := range []*fetchedFile{t.staged, t.accepted} {
		if file != nil {
			file.Discard()
		}
	}
}

// takeOffer handles the leader's MsgSnap, which raft itself never sees.
func (t *transfer) takeOffer(m *raftpb.Message) {
	n := t.node
	status, oldest := n.raft.BasicStatus(), m.GetSnapshot().GetMetadata()
	if m.GetTerm() < status.GetTerm() || t.swapping {
		return
	}
	term, err := n.Store.Log.Term(oldest.GetIndex())
	if oldest.GetIndex() <= status.GetCommit() || err == nil && term == oldest.GetTerm() {
		// The leader is mistaken, perhaps for a lost acknowledgement. An empty
		// append at that index makes raft tell it.
		n.step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: m.From, To: m.To, Term: m.Term,
			Index: oldest.Index, LogTerm: oldest.Term, Commit: oldest.Index,
		})
		return
	}
	t.offer, t.unasked = m, false
	if t.busy() {
		return
	}
	// Raft only takes a file whose membership lists this node.
	needs := max(oldest.GetIndex(), n.Store.Identity().Since)
	n.Logger.Info("behind the trimmed log: fetching a file", "have", status.GetCommit(), "need", needs)
	t.startFetch(needs)
}

// startFetch gets a file at that index or later, and stages it.
func (t *transfer) startFetch(needs uint64) {
	n := t.node
	ctx, cancel := context.WithCancel(n.ctx)
	t.needs, t.cancel = needs, cancel
	n.reporter.announce()
	n.tasks.Go(func() {
		defer cancel()
		file := n.fetcher.fetch(ctx, needs)
		running := n.drive(func() {
			t.cancel, t.staged = nil, file
			t.steer(n.raft.BasicStatus())
		})
		if !running && file != nil {
			file.Discard()
		}
	})
}

// steer moves the transfer on, as far as raft's state allows.
func (t *transfer) steer(status raft.BasicStatus) {
	n := t.node
	switch {
	case t.unasked && t.busy():
		overtaker{n}.steer(status)
	case t.cancel != nil && status.GetCommit() >= t.needs:
		t.cancel() // a new leader had the entries after all
	case t.staged != nil:
		t.showFile(status)
	case t.replaying && n.Store.LastIndex() >= n.Health.Newest():
		t.replaying = false
		n.Logger.Info("caught up after the swap", "index", n.Store.LastIndex())
	case !t.busy():
		overtaker{n}.consider(status)
	}
}

// showFile lets raft decide on the staged file.
func (t *transfer) showFile(status raft.BasicStatus) {
	n := t.node
	file, mark := t.staged, t.staged.Mark()
	// The leader takes the acknowledgement on trust. One from a term older than
	// the donor's might lack entries that the file has.
	if status.Lead == raft.None || status.GetTerm() < file.DonorTerm {
		return
	}
	leader, _ := epoch.Decode(t.offer.GetContext()) // a malformed one names no history
	if forked := t.offer.GetTerm() == status.GetTerm() && epoch.Compare(leader.Leading(), file.history) == epoch.Forked; status.Lead != n.id && !forked {
		n.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &status.Lead, To: &n.id, Term: new(status.GetTerm()),
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				Index: &mark.Index, Term: &mark.Term, ConfState: confState(file.members),
			}},
		})
		n.settle()
	}
	if t.staged != nil {
		t.dropStaged()
	}
}

func (t *transfer) dropStaged() {
	n := t.node
	file := t.staged
	n.Logger.Info("the fetched file is no longer needed", "index", file.Mark().Index)
	t.staged = nil
	n.tasks.Go(file.Discard)
}

// beginSwap takes raft's order to store the staged file. Later appends wait.
func (t *transfer) beginSwap(m *raftpb.Message) {
	n := t.node
	if index := m.GetSnapshot().GetMetadata().GetIndex(); t.staged == nil || t.staged.Mark().Index != index {
		panic(fmt.Sprintf("raft accepted a snapshot at index %d that is not staged", index))
	}
	t.staged.append = m
	t.accepted, t.staged, t.swapping = t.staged, nil, true
	n.adoptMembers(t.accepted.members, t.accepted.Mark().Index)
	n.backlog.handed = t.accepted.Mark().Index
	n.proposals.skip(t.accepted.history)
	n.abandonRequests()
	// The new commit index must not reach the disk beside the old log, whose
	// last entries may be ones that lost.
	if hard := hardState(m); hard != nil {
		hard.Commit = new(n.Store.Log.HardState().GetCommit())
		n.writer.append(nil, hard)
	}
	n.writer.syncSoon()
}

// endSwap runs once the file is durable and published.
func (t *transfer) endSwap(file *fetchedFile) {
	n := t.node
	n.Store.Recall(boundariesOf(t.offer))
	*t = transfer{node: n, replaying: true}
	file.append.Snapshot = nil
	waiting := append([]*raftpb.Message{file.append}, n.deferred...)
	n.deferred = nil
	for _, m := range waiting {
		n.append(m)
	}
}

// needsLogAfter returns the index after which peers should keep their logs
// for this node, or zero.
func (t *transfer) needsLogAfter() uint64 {
	switch {
	case t.busy() && !t.unasked && !t.overtaking:
		return t.needs
	case t.busy() || t.replaying:
		return t.node.writer.synced.Load()
	}
	return 0
}
