package raftnode

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/proof"
)

// inlet is the listening end of a link.
type inlet struct {
	conn  *peer.Conn
	hello greeting
	// back carries polls to the peer. It is nil for a catch-up's link, and for a peer of release 5.
	back *peer.Outbox
	// restarted is set if the peer's last link came from another run of it.
	restarted bool
	// advanced is set once the peer has reported a higher counter than its run began with.
	advanced atomic.Bool
	// traced is set once that counter is too high for any copy from before the run.
	traced atomic.Bool
	// handling is set from the reading of a frame until it has been dealt with.
	handling atomic.Bool
	pulse    pulse
	// answered is when the last probe that it has answered was sent, by the prober's clock.
	answered atomic.Int64
}

// backlogged reports whether the peer has sent something that raft has yet to
// hear. The inlet may be nil.
func (in *inlet) backlogged() bool { return in != nil && (in.handling.Load() || in.conn.HasUnread()) }

// inlets is the set of incoming links.
type inlets struct {
	node *Node
	// newest maps each peer's ID to the newest *inlet from it.
	newest sync.Map
}

// inlet returns the newest link from a peer, or nil.
func (n *Node) inlet(from uint64) *inlet {
	value, _ := n.inlets.newest.Load(from)
	in, _ := value.(*inlet)
	return in
}

// serve listens to one peer.
func (ins *inlets) serve(ctx context.Context, conn *peer.Conn) {
	n, from := ins.node, conn.Remote.Member
	hello, ok := n.greeter.answer(ctx, conn)
	if !ok {
		return
	}
	in := &inlet{conn: conn, hello: hello}
	if hello.CatchUp {
		_ = ins.listen(in) // the leader sees the close
		return
	}
	if hello.PollsBack {
		in.back = peer.NewOutbox(conn, wayBackBytes)
		defer in.back.Close()
	}
	n.Health.Meet(from, hello.Place)
	in.restarted = n.peers.restarted(from, hello)
	ins.add(in)
	n.polls.ask(true) // those that wait may have found no way to this peer
	if in.restarted {
		// A power cut closes no link. If the peer led, its requests for votes would pass for signs of a leader.
		n.drive(func() {
			n.elections.peerHungUp(from)
			delete(n.Succession.attempts, from)
		})
	}

	err := ins.listen(in)
	ins.newest.CompareAndDelete(from, in)
	switch {
	case n.inlet(from) != nil: // the peer has a newer link, so it is alive
	case errors.Is(err, os.ErrDeadlineExceeded):
		n.links.redial(from)
	default:
		n.drive(func() { n.elections.peerHungUp(from) })
	}
}

// add makes a link the way back to its sender, and tells every peer where the others are.
func (ins *inlets) add(in *inlet) {
	n := ins.node
	n.links.introduce(in.sighting())
	if old, ok := ins.newest.Swap(in.conn.Remote.Member, in); ok {
		_ = old.(*inlet).conn.Close() // if that process lives, it must greet again
	}
	n.Network.Directory.SetInbound(in.conn)

	var (
		all    []*inlet
		notice peer.Notice
	)
	for _, value := range ins.newest.Range {
		other := value.(*inlet)
		all, notice.Sightings = append(all, other), append(notice.Sightings, other.sighting())
	}
	for _, other := range all {
		if notice.RoundTrip = 0; other == in && in.restarted {
			notice.RoundTrip = in.conn.RoundTrip()
		}
		_ = peer.WriteJSON(other.conn, notice) // its reader sees a broken connection
	}
}

func (in *inlet) sighting() peer.Sighting {
	return peer.Sighting{Member: in.conn.Remote.Member, PeerURLs: in.hello.PeerURLs, Since: in.hello.Since}
}

// hasTwin reports whether another process is running under the ID of one that greets. A process
// closes its link before it greets again, so an answer on the old link is another's, even under
// the same Boot, which a machine that was cloned with its memory has.
func (ins *inlets) hasTwin(ctx context.Context, id uint64, hello greeting) bool {
	in := ins.node.inlet(id)
	return in != nil && (in.hello.Boot != hello.Boot || !hello.CatchUp) && ins.node.prober.provesAlive(ctx, in, twinTimeout+2*in.conn.RoundTrip())
}

var errBadFrame = errors.New("malformed frame on a raft link")

func (ins *inlets) listen(in *inlet) error {
	var extended time.Time
	alive := func() {
		now := time.Now()
		in.pulse.beat(now)
		if now.Sub(extended) > silenceLimit/16 { // moving a deadline is not free
			extended = now
			_ = in.conn.SetReadDeadline(extended.Add(in.conn.Stretch(silenceLimit, 2)))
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
		if !ins.node.prober.hear(in, frame) {
			err = ins.node.hearFrame(in, frame)
		}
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
	switch kindOf(frame) {
	case frameQuestion:
		return n.serveQuestion(from, frame[1:])
	case frameAnswer:
		return n.serveAnswer(from, frame[1:])
	}
	m, r, err := decodeFrame(frame)
	switch {
	case err != nil:
		return err
	case m == nil:
		n.witness.Record(from, in.hello.Boot, r.Counter)
		if r.Counter > in.hello.Counter && !in.advanced.Swap(true) {
			n.drive(n.greeter.saveEvidence) // the first word of a run does not wait for a tick
		}
		if r.Counter >= in.hello.Counter+proof.Unmatched && !in.traced.Swap(true) {
			if n.runs.Save(); in.hello.Counter == 0 { // a new member has no run to make known, and so asks for no others
				n.drive(func() { n.tasks.Go(func() { n.runs.Tell(n.ctx, from, nil) }) })
			}
		}
		n.historian.hear(from, r)
		n.reporter.hear(from, r)
		if n.greeter.listed(from, in.hello) != replyWelcome {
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
	if len(frame) > 0 && frame[0] == frameCompressed {
		frame = decompress(frame[1:])
		defer peer.Return(frame)
	}
	if len(frame) == 0 || frame[0] != frameMessage {
		return nil, report{}, errBadFrame
	}
	m := decodeMessage(frame[1:])
	if m == nil || !travels(m.GetType()) {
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
