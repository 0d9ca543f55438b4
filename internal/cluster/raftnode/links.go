package raftnode

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A link is a connection on which one member sends and another listens. It
// opens with a greeting and a verdict on it (see vetting.go). This file has
// the sending end, and listen.go the other. Each later frame starts with one of
// these bytes.
const (
	frameMessage byte = iota + 1
	frameReport
	frameQuestion
	frameAnswer
	framePacked
)

const (
	linkTimeout = time.Second
	// redialPause is the least time from one dial to the next.
	redialPause = 50 * time.Millisecond
	// silenceLimit is three missed reports. TCP alone would take minutes to
	// give up on a black hole, and seconds to notice that it has healed.
	silenceLimit = 3 * reportAtLeastEvery
	// outboxBytes leaves room for raft's window, and an oversized entry on top.
	outboxBytes = 4 * maxInflightBytes
)

// links is the set of outgoing links.
type links struct {
	node *Node

	mu     sync.RWMutex
	byID   map[uint64]*link
	closed bool
}

type link struct {
	id   uint64
	urls []string
	// since is an index at which a peer that introduced itself was a member.
	// An older membership cannot tell that it has left.
	since  uint64
	cancel context.CancelFunc
	url    atomic.Pointer[string] // the one of urls that worked last
	outbox atomic.Pointer[peer.Outbox]
}

func newLinks(n *Node) *links { return &links{node: n, byID: map[uint64]*link{}} }

// setMembers opens links to the members as of index, and closes those to former members.
func (ls *links) setMembers(members []state.Member, index uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for id, l := range ls.byID {
		m, listed := findMember(members, id)
		if listed && !slices.Equal(m.PeerURLs, l.urls) || !listed && l.since <= index {
			l.cancel()
			delete(ls.byID, id)
		}
	}
	for _, m := range members {
		ls.open(m.ID, m.PeerURLs, 0)
	}
}

// introduce opens a link to a peer that may have joined after the last
// membership that this node has applied. It might well be the leader.
func (ls *links) introduce(id uint64, hello greeting) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.open(id, hello.PeerURLs, hello.Since)
}

func (ls *links) open(id uint64, urls []string, since uint64) {
	if ls.closed || id == ls.node.id || ls.byID[id] != nil || len(urls) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ls.node.ctx)
	l := &link{id: id, urls: urls, since: since, cancel: cancel}
	l.url.Store(&urls[0])
	ls.byID[id] = l
	ls.node.tasks.Go(func() { ls.maintain(ctx, l) })
}

func (ls *links) close() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.closed = true
}

func (ls *links) get(id uint64) *link {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return ls.byID[id]
}

// address returns where a peer takes calls.
func (ls *links) address(id uint64) (peer.Address, bool) {
	l := ls.get(id)
	if l == nil {
		return peer.Address{}, false
	}
	return peer.Address{URL: *l.url.Load(), Member: id}, true
}

// outbox returns nil unless the peer is connected.
func (ls *links) outbox(to uint64) *peer.Outbox {
	if l := ls.get(to); l != nil {
		return l.outbox.Load()
	}
	return nil
}

// sendMessage reports whether the message was sent. It never blocks.
func (ls *links) sendMessage(m *raftpb.Message) bool {
	return new(encoder).send(ls.outbox(m.GetTo()), m, false)
}

// send sends a frame that may be lost.
func (ls *links) send(to uint64, frame []byte) {
	if l := ls.get(to); l != nil {
		l.send(frame)
	}
}

func (ls *links) broadcast(frame []byte) {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	for _, l := range ls.byID {
		l.send(frame)
	}
}

// redial drops the connection to a peer, so that a new one is made.
func (ls *links) redial(id uint64) {
	if outbox := ls.outbox(id); outbox != nil {
		outbox.Close()
	}
}

func (l *link) send(frame []byte) bool {
	outbox := l.outbox.Load()
	return outbox != nil && outbox.Send(frame)
}

// maintain keeps one link connected until ctx ends.
func (ls *links) maintain(ctx context.Context, l *link) {
	n := ls.node
	var lastErr string
	for attempt := 0; ; attempt++ {
		url, began := l.urls[attempt%len(l.urls)], time.Now()
		conn, err := n.greet(ctx, peer.Address{URL: url, Member: l.id}, n.greeting())
		if err == nil {
			lastErr = ""
			l.url.Store(&url)
			ls.carry(ctx, l, conn)
		} else if ctx.Err() == nil && lastErr == "" {
			lastErr = err.Error()
			n.Logger.Warn("cannot reach a peer", "peer", hexID(l.id), "url", url, "error", err)
		}
		if !wait.Sleep(ctx, redialPause-time.Since(began)) || ctx.Err() != nil {
			return
		}
	}
}

// carry lends a connection to senders until it breaks.
func (ls *links) carry(ctx context.Context, l *link, conn *peer.Conn) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	outbox := peer.NewOutbox(conn, outboxBytes)
	defer outbox.Close()
	l.outbox.Store(outbox)
	defer l.outbox.Store(nil)
	ls.node.drive(func() { ls.node.welcome(l) })
	conn.AwaitClose()
}

// welcome brings a newly connected peer up to date without waiting for a tick.
func (n *Node) welcome(l *link) {
	l.send(n.report().frame())
	if len(n.polls.waiting) > 0 {
		n.ask(true)
	}
	if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		n.raft.ReadIndex(nil) // raft's only way to send heartbeats now; its answer is not used
	}
}
