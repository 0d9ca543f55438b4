package raftnode

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A link is a connection on which one member sends and another listens. It
// opens with a greeting and a reply to it (see greeting.go). This file has
// the sending end, and listen.go the other. The way back carries polls,
// and a peer.Notice now and then. Each frame but a notice starts with one of these bytes.
const (
	frameMessage byte = iota + 1
	frameReport
	frameQuestion
	frameAnswer
	frameCompressed
)

// outboxBytes leaves room for raft's window, and an oversized entry on top.
const outboxBytes = 4 * maxInflightBytes

// wayBackBytes holds thousands of polls. Later ones are dropped, and asked again.
const wayBackBytes = 1 << 20

// kindOf returns a frame's first byte, or zero.
func kindOf(frame []byte) byte {
	if len(frame) == 0 {
		return 0
	}
	return frame[0]
}

// links is the set of outgoing links. It keeps the network's directory in step with it.
type links struct {
	node *Node

	mu     sync.RWMutex
	byID   map[uint64]*link
	closed bool
	// ownURLs are this member's in the last membership.
	ownURLs []string
}

type link struct {
	id     uint64
	cancel context.CancelFunc
	outbox atomic.Pointer[peer.Outbox]

	// The rest is guarded by links.mu.

	// listed are the peer's URLs in the membership, advertised those that it gives
	// itself, and configured those that --initial-cluster gives its name.
	listed, advertised, configured []string
	// since is an index at which a peer that introduced itself was a member.
	// An older membership cannot tell that it has left.
	since uint64
}

func newLinks(n *Node) *links { return &links{node: n, byID: map[uint64]*link{}} }

// setMembers opens links to the members as of index, and closes those to former members.
func (ls *links) setMembers(members []state.Member, index uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for id, l := range ls.byID {
		if _, listed := findMember(members, id); !listed && l.since <= index {
			l.cancel()
			delete(ls.byID, id)
			ls.node.Network.Directory.Forget(id)
		}
	}
	for _, m := range members {
		if m.ID == ls.node.id {
			ls.checkOwnURLs(m.PeerURLs)
			continue
		}
		moved := false
		ls.update(m.ID, func(l *link) {
			moved = len(l.listed) > 0 && !slices.Equal(l.listed, m.PeerURLs)
			l.listed, l.configured = m.PeerURLs, ls.node.Founders[m.Name]
		})
		if outbox := ls.byID[m.ID].connection(); moved && outbox != nil {
			ls.node.tasks.Go(outbox.Close) // the next dial tries the new URLs, and then the old
		}
	}
}

func (ls *links) checkOwnURLs(listed []string) {
	if n := ls.node; !slices.Equal(listed, ls.ownURLs) && !peer.Overlap(listed, n.PeerURLs) {
		n.Logger.Warn("this member is listed at other peer URLs than it advertises: unless both lead here, restart it there or run `etcdctl member update`",
			"member", hexID(n.id), "listed", listed, "advertised", n.PeerURLs)
	}
	ls.ownURLs = listed
}

// introduce notes where a peer says that it is. If it joined after the last
// membership that this node has applied, that opens a link: it might well be the leader.
func (ls *links) introduce(s peer.Sighting) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if s.Member == ls.node.id || ls.node.greeter.listed(s.Member, greeting{Since: s.Since}) != replyWelcome {
		return
	}
	ls.update(s.Member, func(l *link) { l.advertised, l.since = s.PeerURLs, s.Since })
}

// meet notes where members are that are only heard of. What one has said of itself counts for more.
func (ls *links) meet(newcomers []peer.Sighting) {
	for _, s := range newcomers {
		if !ls.introduced(s.Member) {
			ls.introduce(s)
		}
	}
}

func (ls *links) introduced(id uint64) bool {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return ls.byID[id] != nil && len(ls.byID[id].advertised) > 0
}

// update changes what is known of a peer, and opens a link to it if there is none.
func (ls *links) update(id uint64, change func(*link)) {
	if ls.closed {
		return
	}
	n, l := ls.node, ls.byID[id]
	if l == nil {
		ctx, cancel := context.WithCancel(n.ctx)
		l = &link{id: id, cancel: cancel}
		ls.byID[id] = l
		defer n.tasks.Go(func() { ls.maintain(ctx, l) })
	}
	change(l)
	if len(l.listed) == 0 {
		n.Network.Directory.Set(id, l.advertised, nil)
		return
	}
	hints := slices.Concat(l.advertised, l.configured)
	if !slices.ContainsFunc(n.PeerURLs, peer.Unencrypted) { // only the membership can take it off TLS
		hints = slices.DeleteFunc(hints, peer.Unencrypted)
	}
	n.Network.Directory.Set(id, l.listed, hints)
}

func (ls *links) listedURLs(l *link) []string {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return l.listed
}

func (n *Node) trusts(url string) bool { return peer.Trusts(n.PeerURLs, url) }

func (ls *links) close() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.closed = true
}

func (ls *links) ids() []uint64 {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return slices.Sorted(maps.Keys(ls.byID))
}

func (ls *links) get(id uint64) *link {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return ls.byID[id]
}

// address returns where a peer takes calls.
func (ls *links) address(id uint64) (peer.Address, bool) {
	return ls.node.Network.Directory.Address(id)
}

// outbox returns nil unless the peer is connected.
func (ls *links) outbox(to uint64) *peer.Outbox { return ls.get(to).connection() }

// connection returns nil unless the link, which may be nil, is connected.
func (l *link) connection() *peer.Outbox {
	if l == nil {
		return nil
	}
	return l.outbox.Load()
}

// sendMessage reports whether the message was sent. It never blocks.
func (ls *links) sendMessage(m *raftpb.Message) bool {
	return new(encoder).send(ls.outbox(m.GetTo()), m, false)
}

// send sends a frame that may be lost.
func (ls *links) send(to uint64, frame []byte) { ls.get(to).send(frame) }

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
	outbox := l.connection()
	return outbox != nil && outbox.Send(frame)
}

// maintain keeps one link connected until ctx ends.
func (ls *links) maintain(ctx context.Context, l *link) {
	n := ls.node
	var complained time.Time
	for {
		began := time.Now()
		conn, err := n.greeter.greet(ctx, peer.Address{Member: l.id}, n.greeter.greeting())
		if err == nil {
			if !complained.IsZero() {
				n.Logger.Info("reached a peer", "peer", hexID(l.id), "address", conn.RemoteAddr().String())
			}
			complained = time.Time{}
			ls.carry(ctx, l, conn)
		} else if ctx.Err() == nil && time.Since(complained) > unreachableReminder {
			complained = time.Now()
			n.Logger.Warn("cannot reach a peer", "peer", hexID(l.id), "error", err)
		}
		if errors.Is(err, peer.ErrOtherMember) {
			n.joiner.Invite(ctx, l.id)
			ls.meet(n.joiner.Newcomers(ctx, l.id))
			for _, url := range ls.listedURLs(l) { // its successor may have joined another history
				n.forks.Examine(ctx, peer.Address{URL: url})
			}
		}
		if errors.Is(err, peer.ErrOtherCluster) {
			n.joiner.Contest(ctx, l.id)
		}
		if !wait.Sleep(ctx, redialPause-time.Since(began)) || ctx.Err() != nil {
			return
		}
	}
}

// serveContest stops a node whose cluster a survivor of an earlier one has contested.
func (n *Node) serveContest(_ context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	err := n.joiner.HearContest(body)
	if errors.Is(err, join.ErrContested) {
		n.stop(err)
	}
	return nil, err
}

// carry lends a connection to senders until it breaks.
func (ls *links) carry(ctx context.Context, l *link, conn *peer.Conn) {
	n := ls.node
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	outbox := peer.NewOutbox(conn, outboxBytes)
	defer outbox.Close()
	defer l.outbox.Store(nil)
	if !n.drive(func() { // so no message goes ahead of the first report
		l.outbox.Store(outbox)
		n.welcome(l)
	}) {
		l.outbox.Store(outbox)
	}
	n.polls.ask(true) // those that wait may have found no way to this peer
	oneWay := time.AfterFunc(conn.Stretch(2*silenceLimit, 8), func() {
		if n.inlet(l.id) == nil {
			n.Logger.Warn("a peer takes this member's connections, but opens none to it: check that it can dial this member's listed peer URLs",
				"peer", hexID(l.id), "advertised", n.PeerURLs)
		}
	})
	defer oneWay.Stop()
	for {
		frame, err := conn.ReadFrame()
		if err != nil || ls.hearBack(ctx, l, frame) != nil {
			return
		}
	}
}

// hearBack takes a frame from a link's way back. It must not wait, least of all for raft's lock, since reads would too.
func (ls *links) hearBack(ctx context.Context, l *link, frame []byte) error {
	n := ls.node
	switch kindOf(frame) {
	case frameQuestion:
		return n.serveQuickQuestion(l.id, frame[1:])
	case frameAnswer:
		return n.serveAnswer(l.id, frame[1:])
	}
	var notice peer.Notice
	if err := json.Unmarshal(frame, &notice); err != nil {
		return err
	}
	if notice.RoundTrip > 0 {
		n.Network.NoteRoundTrip(peer.Address{Member: l.id}, notice.RoundTrip)
	}
	for _, sighting := range notice.Sightings {
		ls.introduce(sighting)
	}
	if notice.Ticket != "" {
		// The peer logs a failure, since it is the one that wants the connection.
		n.tasks.Go(func() { _ = n.Network.CallBack(ctx, peer.Address{Member: l.id}, notice.Ticket) })
	}
	return nil
}

// welcome brings a newly connected peer up to date without waiting for a tick.
func (n *Node) welcome(l *link) {
	l.send(n.reporter.report().frame())
	if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		n.raft.ReadIndex(nil) // raft's only way to send heartbeats now; its answer is not used
	}
}
