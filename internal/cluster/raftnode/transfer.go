package raftnode

// A follower that needs entries which the leader has trimmed gets a file:
//
//  1. The leader offers: its MsgSnap carries only the oldest index that would do.
//  2. The follower fetches a file that new from any peer that is fit,
//     while every voter holds its log for it. Leaders may change meanwhile.
//  3. It shows raft the staged file as a MsgSnap from the current leader.
//  4. Only if raft hands that snapshot back does the writer swap the file in.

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

// offers is when the leader last told each follower that it needs a file. It is used inside drive.
type offers struct {
	node *Node
	byID map[uint64]offer
}

// offer is the leader's note that it told a follower to fetch a file.
type offer struct {
	index uint64
	at    time.Time
}

func (o *offers) make(m *raftpb.Message) {
	n := o.node
	if n.links.sendMessage(m) {
		o.byID[m.GetTo()] = offer{m.GetSnapshot().GetMetadata().GetIndex(), time.Now()}
	} else {
		n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

func (o *offers) expire() {
	n := o.node
	for to, made := range o.byID {
		if time.Since(made.at) > offerLifetime {
			delete(o.byID, to)
			n.raft.ReportSnapshot(to, raft.SnapshotFailure)
		}
	}
}

// transfers is the follower's side. It is used inside drive, but for fetching.
type transfers struct {
	node  *Node
	phase phase // see transfer_phase.go
	// needs is the oldest index that the file may have.
	needs uint64
	// cancel ends the fetching.
	cancel context.CancelFunc
	file   *fetchedFile
	// deferred holds the appends that wait behind a swap.
	deferred []*raftpb.Message
}

type fetchedFile struct {
	snapshot.File
	members []state.Member
	// origin is the member whose applying made it.
	origin uint64
	// append is raft's order to store the file.
	append *raftpb.Message
}

// takeAccepted gives the writer a file to swap in, or nil.
func (ts *transfers) takeAccepted() *fetchedFile {
	if ts.phase != accepted {
		return nil
	}
	ts.enter(swapping, ts.file)
	return ts.file
}

// discard is for a node that has stopped. A file that the writer has taken is the store's.
func (ts *transfers) discard() {
	if ts.phase == staged || ts.phase == accepted {
		ts.file.Discard()
	}
}

// takeOffer handles the leader's MsgSnap, which raft itself never sees.
func (ts *transfers) takeOffer(m *raftpb.Message) {
	n := ts.node
	status, oldest := n.raft.BasicStatus(), m.GetSnapshot().GetMetadata()
	if m.GetTerm() < status.GetTerm() || ts.holdsAppends() {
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
	if ts.busy() {
		return
	}
	// Raft only takes a file whose membership lists this node.
	needs := max(oldest.GetIndex(), n.Store.Identity().Since)
	ctx, cancel := context.WithCancel(n.ctx)
	ts.enter(fetching, nil)
	ts.needs, ts.cancel = needs, cancel
	n.Logger.Info("behind the trimmed log: fetching a file", "have", status.GetCommit(), "need", needs)
	n.reporter.announce()
	n.tasks.Go(func() {
		defer cancel()
		file := ts.fetch(ctx, needs)
		if running := n.drive(func() { ts.endFetch(file) }); !running && file != nil {
			file.Discard()
		}
	})
}

// endFetch takes the file, or nil if the fetch was cancelled.
func (ts *transfers) endFetch(file *fetchedFile) {
	if file == nil {
		ts.enter(idle, nil)
		return
	}
	ts.enter(staged, file)
	ts.showFile(ts.node.raft.BasicStatus())
}

// fetch tries one donor after another. It returns nil only if ctx ends.
func (ts *transfers) fetch(ctx context.Context, needs uint64) *fetchedFile {
	n := ts.node
	ts.awaitHelper(func() bool { return wait.Sleep(ctx, redialPause) })
	start := rand.IntN(1 << 16)
	for attempt, pause := 0, minFetchPause; ; attempt, pause = attempt+1, min(2*pause, maxFetchPause) {
		if donor, ok := ts.pickDonor(start, attempt); ok {
			file, err := ts.fetchFrom(ctx, donor, needs)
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

// awaitHelper pauses a few times for a follower to report. After a partition,
// the leader's link may be back a few redials before the followers'.
func (ts *transfers) awaitHelper(pause func() bool) {
	n := ts.node
	for pauses := 0; pauses < helperPauses && len(n.Health.Helpers()) == 0 && pause(); {
		pauses++
	}
}

// pickDonor goes through the followers that are fit, and then the
// leader, whose disk and link every write depends on. Before them all comes
// one that has sent part of a file, unless the trouble was at its end.
func (ts *transfers) pickDonor(start, attempt int) (peer.Address, bool) {
	n := ts.node
	if donor, ok := n.Store.Unfinished(); ok && (n.Health.IsFit(donor.Member) || !n.Health.InTouch()) {
		return donor, true
	}
	followers := n.Health.Helpers()
	if attempt%(len(followers)+1) < len(followers) {
		return followers[(start+attempt)%len(followers)], true
	}
	way, _ := n.Routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

func (ts *transfers) fetchFrom(ctx context.Context, donor peer.Address, needs uint64) (*fetchedFile, error) {
	n := ts.node
	n.Health.SetDonor(donor.Member)
	defer n.Health.SetDonor(raft.None)
	ctx, stop := health.WatchDonor(ctx, n.Store.Receiver.Progress, func() bool { return n.Health.HasBetterThan(donor.Member) })
	defer stop()
	file, err := n.Store.Fetch(ctx, n.Network, donor, needs)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	members, err := state.Members(file.View())
	if err != nil {
		file.Discard()
		return nil, err
	}
	return &fetchedFile{File: file, members: members, origin: n.peers.originOf(donor.Member)}, nil
}

// steer moves the transfer on, as far as raft's state allows.
func (ts *transfers) steer(status raft.BasicStatus) {
	n := ts.node
	switch {
	case ts.phase == fetching && status.GetCommit() >= ts.needs:
		ts.cancel() // a new leader had the entries after all
	case ts.phase == staged:
		ts.showFile(status)
	case ts.phase == replaying && n.Store.LastIndex() >= n.Health.Newest():
		ts.enter(idle, nil)
		n.Logger.Info("caught up after the swap", "index", n.Store.LastIndex())
	}
}

// showFile lets raft decide on the staged file.
func (ts *transfers) showFile(status raft.BasicStatus) {
	n := ts.node
	file, mark := ts.file, ts.file.Mark()
	// The leader takes the acknowledgement on trust. One from a term older than
	// the donor's might lack entries that the file has.
	if status.Lead == raft.None || status.GetTerm() < file.DonorTerm {
		return
	}
	if status.Lead != n.id {
		n.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &status.Lead, To: &n.id, Term: new(status.GetTerm()),
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				Index: &mark.Index, Term: &mark.Term, ConfState: confState(file.members),
			}},
		})
		n.settle()
	}
	if ts.phase == staged {
		n.Logger.Info("the fetched file is no longer needed", "index", mark.Index)
		ts.enter(idle, nil)
		n.tasks.Go(func() { file.Discard() })
	}
}

// beginSwap takes raft's order to store the staged file. Later appends wait.
func (ts *transfers) beginSwap(m *raftpb.Message) {
	n := ts.node
	if index := m.GetSnapshot().GetMetadata().GetIndex(); ts.phase != staged || ts.file.Mark().Index != index {
		panic(fmt.Sprintf("raft accepted a snapshot at index %d that is not staged", index))
	}
	ts.file.append = m
	ts.enter(accepted, ts.file)
	n.adoptMembers(ts.file.members, ts.file.Mark().Index)
	n.storage.handed.Store(ts.file.Mark().Index)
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
func (ts *transfers) endSwap(file *fetchedFile) {
	n := ts.node
	ts.enter(replaying, nil)
	file.append.Snapshot = nil
	waiting := append([]*raftpb.Message{file.append}, ts.deferred...)
	ts.deferred = nil
	for _, m := range waiting {
		n.append(m)
	}
}

// needsLogAfter returns the index after which peers should keep their logs
// for this node, or zero.
func (ts *transfers) needsLogAfter() uint64 {
	n := ts.node
	switch {
	case ts.busy():
		return ts.needs
	case ts.phase == replaying:
		return n.writer.synced.Load()
	}
	return 0
}
