package raftnode

// A compressed frame holds the length of a message without its entries, that
// message, and then the entries as a [peer.Compressor] left them.

import (
	"encoding/binary"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/trouble"
)

// decompresses reports whether the peer may be sent compressed entries. The inlet may be nil.
func (in *inlet) decompresses() bool { return in != nil && in.hello.Unpacks && in.conn.MayCompress() }

// worthCompressing reports whether that is also worth holding raft's lock for.
func (in *inlet) worthCompressing() bool {
	return in.decompresses() && (trouble.Has(trouble.PackOnLoopback) || !peer.OnLoopback(in.conn))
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
