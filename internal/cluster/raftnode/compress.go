package raftnode

// A compressed frame holds the length of a message without its entries, that
// message, and then the entries as a [peer.Compressor] left them.

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/pump"
	"github.com/swapline/swapline/internal/trouble"
)

// decompresses reports whether the peer may be sent compressed entries. The inlet may be nil.
func (in *inlet) decompresses() bool { return in != nil && in.hello.Unpacks && in.conn.MayCompress() }

// worthCompressing reports whether that is also worth a write's wait.
func (in *inlet) worthCompressing() bool {
	return in.decompresses() && (trouble.Has(trouble.PackOnLoopback) || !peer.OnLoopback(in.conn))
}

// A compressor sends appends from a goroutine of its own, since compressing them takes longer than all
// else that a leader does under raft's lock. Raft's limits on what is in flight bound its queue.
type compressor struct {
	node    *Node
	appends pump.Queue[*raftpb.Message]
	encoded encoder // belongs to the queue's goroutine
}

func newCompressor(n *Node) *compressor {
	c := &compressor{node: n}
	c.appends.Init(c.send)
	return c
}

// takes reports whether it will send the message. A small append goes at once, unless it would
// pass an earlier one, for which the follower would refuse it. It is called inside drive.
func (c *compressor) takes(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || !c.node.inlet(m.GetTo()).worthCompressing() {
		return false
	}
	size := 0
	for _, e := range m.GetEntries() {
		size += len(e.GetData())
	}
	if size < peer.LeastCompressed && c.appends.Len() == 0 {
		return false
	}
	c.appends.Push(m)
	return true
}

func (c *compressor) send(appends []*raftpb.Message) {
	n := c.node
	for _, m := range appends {
		if !c.encoded.send(n.links.outbox(m.GetTo()), m, n.inlet(m.GetTo()).decompresses()) {
			n.drive(func() { n.raft.ReportUnreachable(m.GetTo()) })
		}
	}
}

// compressedHead returns what precedes the compressed entries of a message.
func compressedHead(message []byte) []byte {
	head := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(message)), frameCompressed)
	return append(binary.AppendUvarint(head, uint64(len(message))), message...)
}

// decompress returns the plain frame for the body of a compressed one, or nil if that is
// malformed. The caller may give the frame to peer.Return.
func decompress(body []byte) []byte {
	size, n := binary.Uvarint(body)
	if n <= 0 || size > uint64(len(body)-n) {
		return nil
	}
	message, compressed := body[n:n+int(size)], body[n+int(size):]
	return peer.Decompress(append([]byte{frameMessage}, message...), compressed)
}
