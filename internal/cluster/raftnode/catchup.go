package raftnode

// A follower that needs entries which have left the leader's memory is caught up:
//
//  1. Raft finds no entries in storage, and sends empty appends meanwhile.
//  2. A goroutine reads the entries and sends them as ordinary appends, on a
//     connection of its own. So neither the reads nor the bytes hold up a
//     heartbeat, a poll or another follower.
//  3. The follower acknowledges to raft, which moves its progress on. Once that
//     reaches the entries in memory, raft sends them itself and the catch-up ends.
//
// Each append is one that raft could have sent: a leader's log only grows, and
// the catch-up checks after each read that the node still leads in the same term.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// catchUpBytes is one append, which the follower takes inside its own drive.
	catchUpBytes = 256 << 10
	// entryFraming is about what an entry adds to an append besides its data.
	entryFraming = 12
	// catchUpPageBytes are read at a time. On a busy leader each read waits for a processor, and for raft's lock.
	catchUpPageBytes = 2 << 20
)

// catchUp sends old entries to one follower, during one term.
type catchUp struct {
	to, term uint64
	// match is how far the follower has acknowledged, and moved is raised with it.
	match  atomic.Uint64
	moved  wait.Signal
	cancel context.CancelFunc
}

// catchUps serves the followers that need old entries. Its fields are used inside drive.
type catchUps struct {
	node    *Node
	running map[uint64]*catchUp // by follower
	// due is set when a follower's need may have changed.
	due bool
}

// steer keeps a catch-up running for each follower that raft has nothing more to send to.
func (rs *catchUps) steer() {
	n := rs.node
	rs.due = false
	status, starved := n.raft.BasicStatus(), map[uint64]uint64{}
	if status.RaftState == raft.StateLeader {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if id != n.id && p.State == tracker.StateReplicate && p.Next == p.Match+1 && n.Store.Log.OnDiskOnly(p.Next) {
				starved[id] = p.Match
			}
		})
	}
	for id, r := range rs.running {
		if _, still := starved[id]; !still || r.term != status.GetTerm() {
			r.cancel()
			delete(rs.running, id)
		}
	}
	for id, match := range starved {
		if r := rs.running[id]; r == nil {
			rs.start(id, status.GetTerm(), match)
		} else if r.match.Swap(match) != match {
			r.moved.Raise()
		}
	}
}

func (rs *catchUps) start(to, term, match uint64) {
	n := rs.node
	ctx, cancel := context.WithCancel(n.ctx)
	r := &catchUp{to: to, term: term, moved: wait.NewSignal(), cancel: cancel}
	r.match.Store(match)
	rs.running[to] = r
	n.tasks.Go(func() {
		defer cancel()
		for ctx.Err() == nil {
			if err := rs.connect(ctx, r); err != nil && ctx.Err() == nil { // a former leader's log may be gone
				n.stop(fmt.Errorf("read the log: %w", err))
			}
			wait.Sleep(ctx, redialPause)
		}
	})
}

// connect runs a catch-up for the life of one connection. A follower that takes
// no new connection, perhaps for want of descriptors, is caught up on its link.
func (rs *catchUps) connect(ctx context.Context, r *catchUp) error {
	n := rs.node
	address, ok := n.links.address(r.to)
	if !ok {
		return nil
	}
	hello := n.greeter.greeting()
	hello.CatchUp = true
	conn, err := n.greeter.greet(ctx, address, hello)
	if err != nil {
		return rs.run(ctx, r, flight{}, n.links.sendMessage) // which heartbeats share
	}
	outbox := peer.NewOutbox(conn, outboxBytes)
	defer outbox.Close()
	n.tasks.Go(conn.AwaitClose)
	var encoded encoder
	return rs.run(ctx, r, flight{widest: widestCatchUp}, func(m *raftpb.Message) bool { return encoded.send(outbox, m, n.inlet(r.to).decompresses()) })
}

// run sends appends until one is refused or ctx ends. Its error is the disk's.
func (rs *catchUps) run(ctx context.Context, r *catchUp, inFlight flight, send func(*raftpb.Message) bool) error {
	n := rs.node
	var (
		sent   uint64            // the last index that is on its way
		unsent []*raftpb.Message // the appends that follow it
	)
	for ctx.Err() == nil {
		match, last := r.match.Load(), n.Store.LastIndex()
		inFlight.acknowledge(match, time.Now())
		if match > sent {
			sent, unsent = match, nil
		}
		if len(unsent) == 0 && sent < last {
			page, err := n.Store.Log.Page(sent+1, last+1, catchUpPageBytes)
			if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
				return nil
			} else if err != nil {
				return err
			}
			unsent = rs.appendsOf(r, sent, page)
			if unsent == nil {
				return nil
			}
		}
		switch {
		case len(unsent) > 0 && inFlight.hasRoom():
			m := unsent[0]
			if !send(m) {
				return nil
			}
			sent, unsent = sent+uint64(len(m.Entries)), unsent[1:]
			inFlight.add(m.Entries)
		case !r.awaitMove(ctx):
			if nudge := rs.appendsOf(r, sent, nil); nudge == nil || !send(nudge[0]) {
				return nil
			}
		}
	}
	return nil
}

// awaitMove reports false if it is time for a nudge.
func (r *catchUp) awaitMove(ctx context.Context) bool {
	select {
	case <-r.moved:
	case <-ctx.Done():
	case <-time.After(catchUpNudge):
		return false
	}
	return true
}

// appendsOf returns the appends of the entries that follow prev, or one empty append if there are none.
// It returns nil if the log may have changed since the catch-up began.
func (rs *catchUps) appendsOf(r *catchUp, prev uint64, entries []*raftpb.Entry) (appends []*raftpb.Message) {
	n := rs.node
	var (
		leads            bool
		prevTerm, commit uint64
		history          epoch.History
	)
	n.drive(func() {
		status := n.raft.BasicStatus()
		term, err := n.Store.Log.Term(prev)
		leads = err == nil && status.RaftState == raft.StateLeader && status.GetTerm() == r.term
		prevTerm, commit, history = term, status.GetCommit(), n.Store.History()
	})
	for leads && (len(entries) > 0 || appends == nil) {
		count := fittingAppend(entries)
		m := &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &n.id, To: &r.to, Term: &r.term,
			Index: new(prev), LogTerm: new(prevTerm), Entries: entries[:count], Commit: &commit,
		}
		nameHistory(m, history, nil)
		if count > 0 {
			prev, prevTerm = entries[count-1].GetIndex(), entries[count-1].GetTerm()
		}
		appends, entries = append(appends, m), entries[count:]
	}
	return appends
}

// fittingAppend returns how many of the entries go in one append.
func fittingAppend(entries []*raftpb.Entry) int {
	size := 0
	for i, e := range entries {
		size += entryFraming + len(e.GetData())
		if size > catchUpBytes && i > 0 {
			return i
		}
	}
	return len(entries)
}

// skipCommitted makes an append that straddles the follower's commit index start
// there, as the leader could have sent it. Raft would drop it whole, and reject all
// that follow. Such an append comes when raft takes over from a catch-up.
func skipCommitted(m *raftpb.Message, commit uint64) {
	if m.GetType() != raftpb.MsgApp || commit <= m.GetIndex() || commit-m.GetIndex() >= uint64(len(m.GetEntries())) {
		return
	}
	known := commit - m.GetIndex()
	m.Index, m.LogTerm, m.Entries = &commit, m.Entries[known-1].Term, m.Entries[known:]
}
