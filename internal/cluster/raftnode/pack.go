package raftnode

// A packed frame holds the length of a message without its entries, that
// message, and then the entries as a [peer.Packer] left them.

import (
	"encoding/binary"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/trouble"
)

// unpacks reports whether the peer may be sent packed entries. The inlet may be nil.
func (in *inlet) unpacks() bool { return in != nil && in.hello.Unpacks && in.conn.MayCompress() }

// worthPacking reports whether that is also worth holding raft's lock for.
func (in *inlet) worthPacking() bool {
	return in.unpacks() && (trouble.Has(trouble.PackOnLoopback) || !peer.OnLoopback(in.conn))
}

// packedHead returns what precedes the packed entries of a message.
func packedHead(message []byte) []byte {
	head := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(message)), framePacked)
	return append(binary.AppendUvarint(head, uint64(len(message))), message...)
}

// unpack returns the plain frame for the body of a packed one, or nil if that is
// malformed. The caller may give the frame to peer.Return.
func unpack(body []byte) []byte {
	size, n := binary.Uvarint(body)
	if n <= 0 || size > uint64(len(body)-n) {
		return nil
	}
	message, packed := body[n:n+int(size)], body[n+int(size):]
	return peer.Unpack(append([]byte{frameMessage}, message...), packed)
}
