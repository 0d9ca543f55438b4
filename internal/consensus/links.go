package consensus

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A link is a connection on which one member sends and another listens. It
// opens with a greeting and a verdict on it (see vetting.go). Each later
// frame starts with one of these bytes.
const (
	frameMessage byte = iota + 1
	frameReport
	frameQuestion
	frameAnswer
)

const (
	linkTimeout = time.Second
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

// sendMessage reports whether the message was sent. It never blocks.
func (ls *links) sendMessage(m *raftpb.Message) bool {
	l := ls.get(m.GetTo())
	return l != nil && sendOn(l.outbox.Load(), m)
}

// sendOn reports whether an outbox, which may be nil, took a message.
func sendOn(outbox *peer.Outbox, m *raftpb.Message) bool {
	if outbox == nil {
		return false
	}
	frame, err := proto.MarshalOptions{}.MarshalAppend([]byte{frameMessage}, m)
	return err == nil && outbox.Send(frame)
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
	if l := ls.get(id); l != nil {
		if outbox := l.outbox.Load(); outbox != nil {
			outbox.Close()
		}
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
		url := l.urls[attempt%len(l.urls)]
		conn, err := n.greet(ctx, peer.Address{URL: url, Member: l.id}, n.greeting())
		if err == nil {
			lastErr = ""
			l.url.Store(&url)
			ls.carry(ctx, l, conn)
		} else if ctx.Err() == nil && lastErr == "" {
			lastErr = err.Error()
			n.Logger.Warn("cannot reach a peer", "peer", hexID(l.id), "url", url, "error", err)
		}
		if !wait.Sleep(ctx, redialPause) {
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
	if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		n.raft.ReadIndex(nil) // raft's only way to send heartbeats now; its answer is not used
	}
}

// serveLink listens to one peer.
func (n *Node) serveLink(ctx context.Context, conn *peer.Conn) {
	from := conn.Remote.Member
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	hello, ok := n.hearGreeting(conn)
	if !ok {
		return
	}
	n.links.introduce(from, hello)

	switch err := n.listen(conn, hello); {
	case hello.Feed:
	case errors.Is(err, os.ErrDeadlineExceeded):
		n.links.redial(from)
	default:
		n.drive(func() { n.peerHungUp(from) })
	}
}

var errBadFrame = errors.New("malformed frame on a raft link")

func (n *Node) listen(conn *peer.Conn, hello greeting) error {
	from := conn.Remote.Member
	alive := func() { _ = conn.SetReadDeadline(time.Now().Add(silenceLimit)) }
	alive()
	conn.OnBytes(alive)
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		if len(frame) > 0 && (frame[0] == frameQuestion || frame[0] == frameAnswer) {
			if err := n.servePoll(from, frame[0], frame[1:]); err != nil {
				return err
			}
			continue
		}
		m, r, err := decodeFrame(frame)
		switch {
		case err != nil:
			return err
		case m == nil:
			n.hearReport(from, hello.Boot, r)
			if n.listed(from, hello) != verdictWelcome {
				return nil
			}
		case m.GetFrom() == from && m.GetTo() == n.id: // raft checks neither
			n.drive(func() { n.receive(m) })
		}
	}
}

// decodeFrame returns the message in a frame, or else the report.
func decodeFrame(frame []byte) (*raftpb.Message, report, error) {
	if len(frame) > 0 && frame[0] == frameReport {
		r, err := decodeReport(frame[1:])
		return nil, r, err
	}
	m := new(raftpb.Message)
	if len(frame) == 0 || frame[0] != frameMessage || proto.Unmarshal(frame[1:], m) != nil || !travels(m.GetType()) {
		return nil, report{}, errBadFrame
	}
	return m, report{}, nil
}

// travels reports whether members send each other messages of this type.
func travels(t raftpb.MessageType) bool {
	switch t {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}
