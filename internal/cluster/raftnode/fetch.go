package raftnode

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// helperPauses is how many redials a fetch waits before it settles for the leader.
const helperPauses = 6

// A fetcher finds a donor and stages its file, outside drive.
type fetcher struct{ node *Node }

// fetch tries one donor after another. It returns nil only if ctx ends.
func (f *fetcher) fetch(ctx context.Context, needs uint64) *fetchedFile {
	f.awaitHelper(func() bool { return wait.Sleep(ctx, redialPause) })
	turn := f.node.Health.DonorTurn()
	for attempt, pause := 0, minFetchPause; ; attempt, pause = attempt+1, min(2*pause, maxFetchPause) {
		if donor, ok := f.pickDonor(turn, attempt); ok {
			file, err := f.fetchFrom(ctx, donor, needs)
			if err == nil {
				return file
			}
			if ctx.Err() == nil {
				f.node.Logger.Warn("fetching a file failed; trying again", "donor", donor.URL, "error", err)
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
func (f *fetcher) awaitHelper(pause func() bool) {
	for pauses := 0; pauses < helperPauses && f.node.Health.LacksHelper() && pause(); {
		pauses++
	}
}

// pickDonor goes through the followers that are fit, and then the
// leader, whose disk and link every write depends on. Before them all comes
// one that has sent part of a file, unless the trouble was at its end.
func (f *fetcher) pickDonor(turn uint64, attempt int) (peer.Address, bool) {
	n := f.node
	if donor, ok := n.Store.Unfinished(); ok && (n.Health.IsFit(donor.Member) || !n.Health.InTouch()) {
		return donor, true
	}
	followers := slices.DeleteFunc(n.Health.Helpers(turn), func(a peer.Address) bool { return f.missedElection(a.Member) })
	if i := attempt % (len(followers) + 1); i < len(followers) {
		return followers[i], true
	}
	way, _ := n.Routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

// missedElection reports whether a member's last report is from before the leader's term. One that is alive reports
// each new term at once. A dead one, as the former leader often is, passes for fit until its last report expires.
func (f *fetcher) missedElection(member uint64) bool {
	reports := f.node.peers.recent(health.ReportLifetime)
	last, heard := reports[member]
	return heard && last.Term < reports[f.node.Health.Leader()].Term
}

// leaveIfElectionMissed gives up a donor that misses an election before it has sent any of its file. The other
// limits take 2 s, and with the donor dead, the new leader may be unable to commit anything without this voter.
func (f *fetcher) leaveIfElectionMissed(ctx context.Context, donor uint64, giveUp context.CancelCauseFunc) {
	receiver := f.node.Store.Receiver
	for wait.Sleep(ctx, redialPause) {
		_, resumable := receiver.Resumable()
		if resumable || receiver.Progress().Received > 0 {
			return
		}
		if f.missedElection(donor) {
			giveUp(health.ErrDonorUnfit)
		}
	}
}

func (f *fetcher) fetchFrom(ctx context.Context, donor peer.Address, needs uint64) (*fetchedFile, error) {
	n := f.node
	n.Health.SetDonor(donor.Member)
	defer n.Health.SetDonor(raft.None)
	ctx, stop := n.Health.WatchDonor(ctx, n.Store.Receiver.Progress, donor.Member)
	defer stop()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go f.leaveIfElectionMissed(ctx, donor.Member, giveUp)
	file, err := n.Store.Fetch(ctx, n.Network, donor, needs)
	switch way, _ := n.Routes.Get(); {
	case !errors.Is(err, epoch.ErrForked):
	case !store.Doubted(err):
		n.forks.Confront(ctx, donor)
	case donor.Member == way.Leader: // only the states differ, and a follower's may be the wrong one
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
