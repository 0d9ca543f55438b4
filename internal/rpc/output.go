package rpc

import (
	"encoding/binary"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

// recordSize is the most that one record of TLS carries.
const recordSize = 16 << 10

// buffer is pooled scratch space.
type buffer struct{ bytes []byte }

var buffers = sync.Pool{New: func() any { return &buffer{make([]byte, 0, 4<<10)} }}

func newBuffer() *buffer { return buffers.Get().(*buffer) }

func (b *buffer) pooled() bool { return cap(b.bytes) <= 2*writeSize }

func (b *buffer) release() {
	if b.pooled() {
		b.bytes = b.bytes[:0]
		buffers.Put(b)
	}
}

// writeFrame adds a frame to the next write.
func (c *conn) writeFrame(kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) {
	if c.phase >= closing {
		return
	}
	if c.ride.waiting = false; c.out == nil {
		c.prefetchForOutput()
		c.out = newBuffer()
	}
	n := len(payload)
	out := append(c.out.bytes, byte(n>>16), byte(n>>8), byte(n), byte(kind), byte(flags))
	c.out.bytes = append(binary.BigEndian.AppendUint32(out, stream), payload...)
}

func (c *conn) writeWords(kind http2.FrameType, stream uint32, words ...uint32) {
	payload := make([]byte, 0, 8)
	for _, word := range words {
		payload = binary.BigEndian.AppendUint32(payload, word)
	}
	c.writeFrame(kind, 0, stream, payload)
}

func (c *conn) writeWindowUpdate(stream uint32, n int) {
	c.writeWords(http2.FrameWindowUpdate, stream, uint32(n))
}

func (c *conn) writeReset(stream uint32, code http2.ErrCode) {
	c.lastReset = max(c.lastReset, stream)
	c.writeWords(http2.FrameRSTStream, stream, uint32(code))
}

func (c *conn) writeGoAway(lastStream uint32, code http2.ErrCode) {
	c.writeWords(http2.FrameGoAway, 0, lastStream, uint32(code))
}

func (c *conn) writeHeaders(stream uint32, block []byte, flags http2.Flags) {
	c.idleFrames = 0
	kind := http2.FrameHeaders
	for len(block) > maxFrameSize {
		c.writeFrame(kind, flags, stream, block[:maxFrameSize])
		kind, flags, block = http2.FrameContinuation, 0, block[maxFrameSize:]
	}
	c.writeFrame(kind, flags|http2.FlagHeadersEndHeaders, stream, block)
}

// hasRoom reports whether data may join the next write.
func (c *conn) hasRoom() bool {
	return c.window > 0 && len(c.sock.unsent) == 0 && (c.out == nil || len(c.out.bytes) < writeSize)
}

// fill adds queued data to the next write, a frame from each stream in turn. A
// message that is nearly sent keeps its turn: when the client's window is the
// limit, sharing it would only make every such message late.
func (c *conn) fill() {
	for len(c.waiting) > 0 && c.hasRoom() {
		s := c.waiting[0]
		if s.window > 0 && s.linkAdmits(len(s.unsent)) {
			s.unsent = s.unsent[s.writeData(s.unsent):]
		}
		if left := len(s.unsent); left > 0 && left <= nearlySent && s.window > 0 && !s.link.waiting {
			continue
		}
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		if s.inQueue = false; len(s.unsent) > 0 {
			s.joinQueue()
		} else {
			s.onSent()
		}
	}
	if len(c.waiting) == 0 {
		c.waiting = nil
	}
}

// flushNowOrSoon writes at once, unless more output is likely to follow and
// can share the system call.
func (c *conn) flushNowOrSoon() {
	if c.unary == 0 && time.Since(c.lastWrite) > burstGap || len(c.out.bytes) >= writeSize {
		c.flush()
		return
	}
	c.flushDue = true
	c.server.workers.Start((*lateFlush)(c))
}

// lateFlush is the task of flushing a connection once the goroutines that are
// ready to run have added their replies.
type lateFlush conn

func (f *lateFlush) Run() {
	runtime.Gosched()
	c := (*conn)(f)
	c.mu.Lock()
	defer c.unlock()
	c.flush()
}

// flush writes until the output, the socket's room or this turn runs out, and
// asks the poller to come back for the rest.
func (c *conn) flush() {
	c.flushDue = false
	c.tally.publish()
	if c.phase == closed || c.held() {
		return
	}
	c.sock.retry()
	for written := 0; written < turnSize; {
		if c.fill(); c.out == nil || c.ride.waiting {
			break
		}
		written += len(c.out.bytes)
		c.writeOut()
	}
	if c.holdsUpInlineReply() {
		c.sock.fd.favour()
	}
	c.finishIfDone()
	if c.sock.err != nil || c.updateAwaited() != nil {
		c.close()
	}
}

// holdsUpInlineReply reports whether the reply to an inline call is next to be sent, once
// the client opens its window. If that news took its turn behind every other socket's
// input, the reply would wait a further lap for each window that it needs.
func (c *conn) holdsUpInlineReply() bool {
	return c.window <= 0 && len(c.waiting) > 0 && c.waiting[0].call.inline
}

func (c *conn) writeOut() {
	switch {
	case c.tls == nil:
		_, c.sock.err = c.sock.Write(c.out.bytes)
	case len(c.out.bytes) <= recordSize:
		_, c.sock.err = c.tls.Write(c.out.bytes)
	default:
		c.sock.err = c.writeRecords()
	}
	c.out.release()
	c.out, c.lastWrite = nil, time.Now()
}

// writeRecords gives the kernel all the records of a large write at once. TLS by itself
// would make a system call and a packet of each, and those cost more than the bytes.
func (c *conn) writeRecords() error {
	records := newBuffer()
	defer records.release()
	c.sock.gathered = records
	_, err := c.tls.Write(c.out.bytes)
	c.sock.gathered = nil
	if err == nil {
		_, err = c.sock.Write(records.bytes)
	}
	return err
}

func (c *conn) updateAwaited() error {
	var events uint32
	if len(c.sock.unsent) < maxUnsent {
		events |= unix.EPOLLIN
	}
	if len(c.sock.unsent) > 0 || len(c.waiting) > 0 && c.window > 0 {
		events |= unix.EPOLLOUT
	}
	if events == c.awaited {
		return nil
	}
	c.awaited = events
	return c.sock.fd.await(events)
}
