package consensus

// A follower that needs entries which have left the leader's memory is fed:
//
//  1. Raft finds no entries in storage, and sends empty appends meanwhile.
//  2. A goroutine reads the entries and sends them as ordinary appends, on a
//     connection of its own. So neither the reads nor the bytes hold up a
//     heartbeat, a poll or another follower.
//  3. The follower acknowledges to raft, which moves its progress on. Once that
//     reaches the entries in memory, raft sends them itself and the feed ends.
//
// Each append is one that raft could have sent: a leader's log only grows, and
// the feed checks after each read that the node still leads in the same term.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/peer"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// feedBytes is one append, which the follower takes inside its own drive.
	feedBytes = 256 << 10
	// feedWindow appends may be unacknowledged: 200 MB/s at a round trip of 20 ms.
	feedWindow = 16
	// feedNudge is how long a feed waits before it sends an empty append, which
	// keeps its connection open and is rejected if earlier ones were dropped.
	feedNudge = 250 * time.Millisecond
)

// feed sends old entries to one follower, during one term.
type feed struct {
	to, term uint64
	// match is how far the follower has acknowledged, and moved is raised with it.
	match  atomic.Uint64
	moved  wait.Signal
	cancel context.CancelFunc
}

// steerFeeds keeps a feed running for each follower that raft has nothing more to send to.
func (n *Node) steerFeeds() {
	n.feedsDue = false
	status, starved := n.raft.BasicStatus(), map[uint64]uint64{}
	if status.RaftState == raft.StateLeader {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if id != n.id && p.State == tracker.StateReplicate && p.Next == p.Match+1 && n.Store.Log.OnDiskOnly(p.Next) {
				starved[id] = p.Match
			}
		})
	}
	for id, f := range n.feeds {
		if _, still := starved[id]; !still || f.term != status.GetTerm() {
			f.cancel()
			delete(n.feeds, id)
		}
	}
	for id, match := range starved {
		if f := n.feeds[id]; f == nil {
			n.startFeed(id, status.GetTerm(), match)
		} else if f.match.Swap(match) != match {
			f.moved.Raise()
		}
	}
}

func (n *Node) startFeed(to, term, match uint64) {
	ctx, cancel := context.WithCancel(n.ctx)
	f := &feed{to: to, term: term, moved: wait.NewSignal(), cancel: cancel}
	f.match.Store(match)
	n.feeds[to] = f
	n.tasks.Go(func() {
		defer cancel()
		for ctx.Err() == nil {
			if err := n.connectFeed(ctx, f); err != nil && ctx.Err() == nil { // a former leader's log may be gone
				n.stop(fmt.Errorf("read the log: %w", err))
			}
			wait.Sleep(ctx, redialPause)
		}
	})
}

// connectFeed runs a feed for the life of one connection. A follower that takes
// no new connection, perhaps for want of descriptors, is fed on its link.
func (n *Node) connectFeed(ctx context.Context, f *feed) error {
	address, ok := n.links.address(f.to)
	if !ok {
		return nil
	}
	hello := n.greeting()
	hello.Feed = true
	conn, err := n.greet(ctx, address, hello)
	if err != nil {
		return n.runFeed(ctx, f, n.links.sendMessage)
	}
	outbox := peer.NewOutbox(conn, outboxBytes)
	defer outbox.Close()
	n.tasks.Go(conn.AwaitClose)
	var encoded encoder
	return n.runFeed(ctx, f, func(m *raftpb.Message) bool { return encoded.send(outbox, m) })
}

// runFeed sends appends until one is refused or ctx ends. Its error is the disk's.
func (n *Node) runFeed(ctx context.Context, f *feed, send func(*raftpb.Message) bool) error {
	var (
		sent     uint64   // the last index that is on its way
		inFlight []uint64 // where each unacknowledged append ends
	)
	for ctx.Err() == nil {
		match, last := f.match.Load(), n.Store.LastIndex()
		for len(inFlight) > 0 && inFlight[0] <= match {
			inFlight = inFlight[1:]
		}
		sent = max(sent, match)
		if len(inFlight) == feedWindow || sent >= last {
			if f.awaitMove(ctx) {
				continue
			}
			last = sent // a nudge has no entries
		}
		entries, err := n.Store.Log.Entries(sent+1, last+1, feedBytes)
		if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
			return nil
		} else if err != nil {
			return err
		}
		if m := n.feedAppend(f, sent, entries); m == nil || !send(m) {
			return nil
		}
		if len(entries) > 0 {
			sent += uint64(len(entries))
			inFlight = append(inFlight, sent)
		}
	}
	return nil
}

// awaitMove reports false if it is time for a nudge.
func (f *feed) awaitMove(ctx context.Context) bool {
	select {
	case <-f.moved:
	case <-ctx.Done():
	case <-time.After(feedNudge):
		return false
	}
	return true
}

// feedAppend returns the append of the entries that follow prev, or nil if the
// log may have changed since the feed began.
func (n *Node) feedAppend(f *feed, prev uint64, entries []*raftpb.Entry) (m *raftpb.Message) {
	n.drive(func() {
		status := n.raft.BasicStatus()
		prevTerm, err := n.Store.Log.Term(prev)
		if err == nil && status.RaftState == raft.StateLeader && status.GetTerm() == f.term {
			m = &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: &n.id, To: &f.to, Term: &f.term,
				Index: &prev, LogTerm: &prevTerm, Entries: entries, Commit: new(status.GetCommit()),
			}
		}
	})
	return m
}
