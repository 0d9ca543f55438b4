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
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/snapshot"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// offerLifetime is how long the leader waits before it probes again. The
	// follower reports nothing back, so no lost report can wedge it.
	offerLifetime = 500 * time.Millisecond
	// A failed fetch is tried again after a pause that grows between these.
	minFetchPause = 50 * time.Millisecond
	maxFetchPause = 2 * time.Second
	// helperPauses is how many redials a fetch waits before it settles for the leader.
	helperPauses = 6
)

// offer is the leader's note that it told a follower to fetch a file.
type offer struct {
	index uint64
	at    time.Time
}

func (n *Node) offerFile(m *raftpb.Message) {
	if n.links.sendMessage(m) {
		n.offers[m.GetTo()] = offer{m.GetSnapshot().GetMetadata().GetIndex(), time.Now()}
	} else {
		n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

func (n *Node) expireOffers() {
	for to, o := range n.offers {
		if time.Since(o.at) > offerLifetime {
			delete(n.offers, to)
			n.raft.ReportSnapshot(to, raft.SnapshotFailure)
		}
	}
}

// transfer is the follower's side. At most one file is on its way at a time.
type transfer struct {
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
func (n *Node) takeOffer(m *raftpb.Message) {
	status, oldest := n.raft.BasicStatus(), m.GetSnapshot().GetMetadata()
	if m.GetTerm() < status.GetTerm() || n.transfer.swapping {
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
	n.transfer.offer, n.transfer.unasked = m, false
	if n.transfer.busy() {
		return
	}
	// Raft only takes a file whose membership lists this node.
	needs := max(oldest.GetIndex(), n.Store.Identity().Since)
	n.Logger.Info("behind the trimmed log: fetching a file", "have", status.GetCommit(), "need", needs)
	n.startFetch(needs)
}

// startFetch gets a file at that index or later, and stages it.
func (n *Node) startFetch(needs uint64) {
	ctx, cancel := context.WithCancel(n.ctx)
	n.transfer.needs, n.transfer.cancel = needs, cancel
	n.announce()
	n.tasks.Go(func() {
		defer cancel()
		file := n.fetch(ctx, needs)
		running := n.drive(func() {
			n.transfer.cancel, n.transfer.staged = nil, file
			n.steerTransfer(n.raft.BasicStatus())
		})
		if !running && file != nil {
			file.Discard()
		}
	})
}

// fetch tries one donor after another. It returns nil only if ctx ends.
func (n *Node) fetch(ctx context.Context, needs uint64) *fetchedFile {
	n.awaitHelper(func() bool { return wait.Sleep(ctx, redialPause) })
	start := rand.IntN(1 << 16)
	for attempt, pause := 0, minFetchPause; ; attempt, pause = attempt+1, min(2*pause, maxFetchPause) {
		if donor, ok := n.pickDonor(start, attempt); ok {
			file, err := n.fetchFrom(ctx, donor, needs)
			if err == nil {
				return file
			}
			if ctx.Err() == nil {
				n.Logger.Warn("fetching a file failed; trying again", "donor", donor.URL, "error", err)
			}
			if errors.Is(err, health.ErrDonorUnfit) {
				attempt = -1 // it has left the list of followers, so begin that again
			}
		}
		if !wait.Sleep(ctx, pause) {
			return nil
		}
	}
}

// awaitHelper pauses a few times for a follower to report, and for one in this zone if there is any.
// After a partition, the leader's link may be back a few redials before the followers'.
func (n *Node) awaitHelper(pause func() bool) {
	for pauses := 0; pauses < helperPauses && n.Health.LacksHelper() && pause(); {
		pauses++
	}
}

// pickDonor goes through the followers that are fit, and then the
// leader, whose disk and link every write depends on. Before them all comes
// one that has sent part of a file, unless the trouble was at its end.
func (n *Node) pickDonor(start, attempt int) (peer.Address, bool) {
	if donor, ok := n.Store.Unfinished(); ok && (n.Health.IsFit(donor.Member) || !n.Health.InTouch()) {
		return donor, true
	}
	followers := n.Health.Helpers(uint64(start))
	if i := attempt % (len(followers) + 1); i < len(followers) {
		return followers[i], true
	}
	way, _ := n.Routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

func (n *Node) fetchFrom(ctx context.Context, donor peer.Address, needs uint64) (*fetchedFile, error) {
	n.Health.SetDonor(donor.Member)
	defer n.Health.SetDonor(raft.None)
	ctx, stop := health.WatchDonor(ctx, n.Store.Receiver.Progress, func() bool { return n.Health.HasBetterThan(donor.Member) })
	defer stop()
	file, err := n.Store.Fetch(ctx, n.Network, donor, needs)
	if way, _ := n.Routes.Get(); errors.Is(err, epoch.ErrForked) && donor.Member == way.Leader { // a follower may be the one that has forked
		n.stop(err)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	members, err := state.Members(file.View())
	history, historyErr := state.Epochs(file.View())
	if err = errors.Join(err, historyErr); err != nil {
		file.Discard()
		return nil, err
	}
	return &fetchedFile{File: file, members: members, history: history, origin: n.peers.originOf(donor.Member)}, nil
}

// steerTransfer moves the transfer on, as far as raft's state allows.
func (n *Node) steerTransfer(status raft.BasicStatus) {
	t := &n.transfer
	switch {
	case t.unasked && t.busy():
		overtaker{n}.steer(status)
	case t.cancel != nil && status.GetCommit() >= t.needs:
		t.cancel() // a new leader had the entries after all
	case t.staged != nil:
		n.showFile(status)
	case t.replaying && n.Store.LastIndex() >= n.Health.Newest():
		t.replaying = false
		n.Logger.Info("caught up after the swap", "index", n.Store.LastIndex())
	case !t.busy():
		overtaker{n}.consider(status)
	}
}

// showFile lets raft decide on the staged file.
func (n *Node) showFile(status raft.BasicStatus) {
	file, mark := n.transfer.staged, n.transfer.staged.Mark()
	// The leader takes the acknowledgement on trust. One from a term older than
	// the donor's might lack entries that the file has.
	if status.Lead == raft.None || status.GetTerm() < file.DonorTerm {
		return
	}
	leader, _ := epoch.Decode(n.transfer.offer.GetContext()) // the third release names none
	if forked := n.transfer.offer.GetTerm() == status.GetTerm() && epoch.Compare(leader.Leading(), file.history) == epoch.Forked; status.Lead != n.id && !forked {
		n.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &status.Lead, To: &n.id, Term: new(status.GetTerm()),
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				Index: &mark.Index, Term: &mark.Term, ConfState: confState(file.members),
			}},
		})
		n.settle()
	}
	if n.transfer.staged != nil {
		n.dropStaged()
	}
}

func (n *Node) dropStaged() {
	file := n.transfer.staged
	n.Logger.Info("the fetched file is no longer needed", "index", file.Mark().Index)
	n.transfer.staged = nil
	n.tasks.Go(file.Discard)
}

// beginSwap takes raft's order to store the staged file. Later appends wait.
func (n *Node) beginSwap(m *raftpb.Message) {
	t := &n.transfer
	if index := m.GetSnapshot().GetMetadata().GetIndex(); t.staged == nil || t.staged.Mark().Index != index {
		panic(fmt.Sprintf("raft accepted a snapshot at index %d that is not staged", index))
	}
	t.staged.append = m
	t.accepted, t.staged, t.swapping = t.staged, nil, true
	n.adoptMembers(t.accepted.members, t.accepted.Mark().Index)
	n.backlog.handed = t.accepted.Mark().Index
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
func (n *Node) endSwap(file *fetchedFile) {
	n.Store.Recall(landmarksOf(n.transfer.offer))
	n.transfer = transfer{replaying: true}
	file.append.Snapshot = nil
	waiting := append([]*raftpb.Message{file.append}, n.deferred...)
	n.deferred = nil
	for _, m := range waiting {
		n.append(m)
	}
}

// needsLogAfter returns the index after which peers should keep their logs
// for this node, or zero.
func (n *Node) needsLogAfter() uint64 {
	switch t := &n.transfer; {
	case t.busy() && !t.unasked && !t.overtaking:
		return t.needs
	case t.busy() || t.replaying:
		return n.writer.synced.Load()
	}
	return 0
}
