package raftnode

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// encoder sends messages, and remembers the encoding of the last entries: a
// leader sends the same ones to each follower in turn. Two encodings of a
// protobuf type, end to end, decode as one message with the fields of both.
type encoder struct {
	head, body []byte
	// first and last are the entries in body. Entries never change, and the
	// last one of a run decides all those before it.
	first, last *raftpb.Entry
	compressor  peer.Compressor
	// compressed is body's compressed form, or empty if it should go as it is or nobody has tried.
	compressed []byte
	tried      bool
}

// send reports whether an outbox, which may be nil, took the message.
func (e *encoder) send(outbox *peer.Outbox, m *raftpb.Message, mayCompress bool) bool {
	if outbox != nil {
		defer outbox.Flush()
	}
	return e.queue(outbox, m, mayCompress)
}

// queue is send, but leaves the outbox to be flushed.
func (e *encoder) queue(outbox *peer.Outbox, m *raftpb.Message, mayCompress bool) bool {
	if outbox == nil {
		return false
	}
	entries := m.GetEntries()
	e.head = appendHead(append(e.head[:0], frameMessage), m)
	if len(entries) == 0 {
		return outbox.Queue(nil, e.head)
	}
	if first, last := entries[0], entries[len(entries)-1]; first != e.first || last != e.last {
		e.first, e.last = first, last
		e.body = appendEntries(e.body[:0], entries)
		e.compressed, e.tried = e.compressed[:0], false
	}
	if mayCompress && !e.tried {
		e.compressed, _ = e.compressor.Compress(e.compressed, e.body)
		e.tried = true
	}
	if mayCompress && len(e.compressed) > 0 {
		return outbox.Queue(compressedHead(e.head[1:]), e.compressed)
	}
	return outbox.Queue(e.head, e.body)
}
