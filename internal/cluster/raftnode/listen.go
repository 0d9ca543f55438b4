package raftnode

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// inlet is the listening end of a link.
type inlet struct {
	conn  *peer.Conn
	hello greeting
	// handling is set from the reading of a frame until it has been dealt with.
	handling atomic.Bool
}

// backlogged reports whether the peer has sent something that raft has yet to
// hear. The inlet may be nil.
func (in *inlet) backlogged() bool { return in != nil && (in.handling.Load() || in.conn.HasUnread()) }

// serveLink listens to one peer.
func (n *Node) serveLink(ctx context.Context, conn *peer.Conn) {
	from := conn.Remote.Member
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	hello, ok := n.hearGreeting(conn)
	if !ok {
		return
	}
	in := &inlet{conn: conn, hello: hello}
	if hello.Refill {
		_ = n.listen(in) // the leader sees the close
		return
	}
	n.links.introduce(from, hello)
	n.inlets.Store(from, in)
	if n.peers.restarted(from, hello) {
		// A power cut closes no link. If the peer led, its requests for votes would pass for signs of a leader.
		n.drive(func() { n.peerHungUp(from) })
	}

	err := n.listen(in)
	n.inlets.CompareAndDelete(from, in)
	switch {
	case n.inlet(from) != nil: // the peer has a newer link, so it is alive
	case errors.Is(err, os.ErrDeadlineExceeded):
		n.links.redial(from)
	default:
		n.drive(func() { n.peerHungUp(from) })
	}
}

// inlet returns the newest link from a peer, or nil.
func (n *Node) inlet(from uint64) *inlet {
	value, _ := n.inlets.Load(from)
	in, _ := value.(*inlet)
	return in
}

var errBadFrame = errors.New("malformed frame on a raft link")

func (n *Node) listen(in *inlet) error {
	var extended time.Time
	alive := func() {
		if time.Since(extended) > silenceLimit/16 { // moving a deadline is not free
			extended = time.Now()
			_ = in.conn.SetReadDeadline(extended.Add(silenceLimit))
		}
	}
	in.conn.OnBytes(alive)
	for {
		alive() // the time that the last frame took here is not the peer's silence
		frame, err := in.conn.BorrowFrame()
		if err != nil {
			return err
		}
		in.handling.Store(true)
		err = n.hearFrame(in, frame)
		in.handling.Store(false)
		peer.Return(frame)
		if err != nil {
			return err
		}
	}
}

var errUnlisted = errors.New("the peer is no longer a member")

func (n *Node) hearFrame(in *inlet, frame []byte) error {
	from := in.conn.Remote.Member
	if len(frame) > 0 && (frame[0] == frameQuestion || frame[0] == frameAnswer) {
		return n.servePoll(from, frame[0], frame[1:])
	}
	m, r, err := decodeFrame(frame)
	switch {
	case err != nil:
		return err
	case m == nil:
		n.hearReport(from, in.hello.Boot, r)
		if n.listed(from, in.hello) != verdictWelcome {
			return errUnlisted
		}
	case m.GetFrom() == from && m.GetTo() == n.id: // raft checks neither
		n.drive(func() { n.receive(m) })
	}
	return nil
}

// decodeFrame returns the message in a frame, or else the report.
func decodeFrame(frame []byte) (*raftpb.Message, report, error) {
	if len(frame) > 0 && frame[0] == frameReport {
		r, err := decodeReport(frame[1:])
		return nil, r, err
	}
	if len(frame) > 0 && frame[0] == framePacked {
		frame = unpack(frame[1:])
		defer peer.Return(frame)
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
