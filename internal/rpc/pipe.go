package rpc

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
)

// A pipe is the HTTP/2 stream under a call: its bytes in both directions, their windows and
// their charge. It knows nothing of methods and handlers. All of its own methods need conn.mu.
type pipe struct {
	// These never change once the handler has started.
	id uint32
	origin
	call  *Stream    // hears of the end
	plain *plainCall // nil for gRPC

	changed         sync.Cond // input arrived, output left, or the call ended
	input           []byte    // received, and not yet taken by the handler
	owed            int       // received, and not yet returned to the client's window
	unsent          []byte    // the rest of one message
	window          int
	link            linkState
	header, trailer metadata.MD
	outcome         *status.Status // nil is OK

	headerSize, unsentSize int // for the budget
	charge                 int
	claim, unsentClaim     memory.Claim // the second only if the unsent message is oversize
	partsDue               int          // bytes of the message that was begun

	admitted    bool // a handler has it
	offers      bool // it has made an [Offer], so its output is events
	inputEnded  bool
	sawEOF      bool // the handler knows that
	headersSent bool
	inQueue     bool // in conn.waiting
	ended       bool // outcome is settled
	gone        bool // no longer in conn.streams
}

var cancelled = statusOf(errStreamGone)

// keepInput appends data. It makes room for the rest of a large message, but
// trusts the stated size only a few times as far as what has arrived.
func (p *pipe) keepInput(data []byte) {
	if need := len(p.input) + len(data); need > cap(p.input) && p.plain == nil {
		start := p.input
		if len(start) == 0 {
			start = data
		}
		p.input = slices.Grow(p.input, max(need, min(messageSize(start), 4*need))-len(p.input))
	}
	p.input = append(p.input, data...)
}

// refillWindow lets the client send more, unless the handler has a message to
// get on with.
func (p *pipe) refillWindow() {
	if p.owed >= streamWindow/4 && !p.inputEnded && (p.plain != nil || !hasMessage(p.input)) {
		p.conn.writeWindowUpdate(p.id, p.owed)
		p.owed = 0
	}
}

// takeMessage removes the whole message that the input starts with.
func (p *pipe) takeMessage() []byte {
	size := messageSize(p.input)
	message, rest := p.input[:size], p.input[size:]
	switch {
	case len(rest) == 0:
		rest = nil
	case !hasMessage(rest):
		rest = bytes.Clone(rest) // or a few bytes could pin a large array
	}
	p.input = rest
	p.recharge()
	p.refillWindow()
	p.wakeLocalCaller()
	return message
}

func (p *pipe) receivable() bool { return p.ended || p.inputEnded || hasMessage(p.input) }

func (p *pipe) stepReady() bool { return p.receivable() && !p.sawEOF }

func (p *pipe) writeResponseHeaders() {
	if p.headersSent {
		return
	}
	p.headersSent = true
	block := plainHeaders
	if p.header != nil {
		block = encodeFields(grpcResponse, metadataFields(p.header))
	}
	p.conn.writeHeaders(p.id, block, 0)
}

func (p *pipe) addHeader(md metadata.MD) error {
	if p.headersSent || p.ended {
		return errHeadersSent
	}
	p.header = metadata.Join(p.header, md)
	return nil
}

// write sends what it can of a message and queues the rest. It takes over b.
// The stream must have nothing queued.
func (p *pipe) write(b *buffer) {
	rest := p.writeSome(b.bytes)
	if len(rest) > 0 && b.pooled() {
		rest = bytes.Clone(rest)
	}
	p.queue(rest, cap(rest))
	b.release()
}

// writeSome adds what it can of data to the next write, and returns the rest.
func (p *pipe) writeSome(data []byte) []byte {
	p.writeResponseHeaders()
	for c := p.conn; len(data) > 0 && p.window > 0 && len(c.waiting) == 0 && c.hasRoom() && p.linkAdmits(len(data)); {
		data = data[p.writeData(data):]
	}
	return data
}

// writeData writes one frame's worth of data, and returns how much that was.
func (p *pipe) writeData(data []byte) int {
	c := p.conn
	n := min(len(data), maxFrameSize, p.window, c.window)
	c.answerProbeIfDue(n)
	c.writeFrame(http2.FrameData, 0, p.id, data[:n])
	p.link.admitted = max(p.link.admitted-n, 0)
	p.window -= n
	c.window -= n
	c.ping.sent += n
	c.moved += n
	c.idleFrames = 0
	return n
}

// queue keeps data until it has been written, and charges so many bytes for it.
func (p *pipe) queue(data []byte, charge int) {
	if len(data) == 0 {
		return
	}
	p.unsent, p.unsentSize = data, charge
	p.recharge()
	p.joinQueue()
	p.wakeLocalCaller()
	if !p.conn.inTurn {
		p.conn.flush()
	}
}

// growWindow changes what the stream may send. It reports false on overflow.
func (p *pipe) growWindow(n int) bool {
	p.window += n
	p.joinQueue()
	return p.window <= maxWindow
}

func (p *pipe) joinQueue() {
	if !p.inQueue && len(p.unsent) > 0 && p.window > 0 && !p.link.waiting {
		p.inQueue = true
		p.conn.waiting = append(p.conn.waiting, p)
	}
}

func (p *pipe) awaitSent() {
	for len(p.unsent) > 0 && !p.ended {
		p.changed.Wait()
	}
}

// onSent is called when the queued message has all been written.
func (p *pipe) onSent() {
	p.unsent, p.unsentSize = nil, 0
	p.unsentClaim.Release()
	p.recharge()
	p.changed.Broadcast()
	if p.ended {
		p.writeEnd()
	}
}

// recharge brings the stream's share of the budget up to date.
func (p *pipe) recharge() {
	charge := 0
	if !p.gone {
		charge = cap(p.input) + p.unsentSize + p.headerSize
		if !p.admitted {
			charge += streamCost
		}
	}
	p.conn.streamBytes += charge - p.charge
	if p.offers {
		p.conn.eventBytes += charge - p.charge
	}
	p.charge = charge
}

// settleClaim follows the queueing of a message that the claim paid for. Its
// connection's account has the unsent bytes from then on.
func (p *pipe) settleClaim() {
	if p.claim.StepAside(int64(p.unsentSize)); p.claim.Oversize() && len(p.unsent) > 0 {
		p.unsentClaim, p.unsentSize = p.claim.Move(), oversizeToken
		p.recharge()
	} else if p.claim.Bytes() > 0 {
		p.conn.settle()
		p.claim.Release()
	}
}

// wakeLocalCaller tells a [LocalCall] what frames would tell a client.
func (p *pipe) wakeLocalCaller() {
	if p.conn.phase == socketless {
		p.changed.Broadcast()
	}
}

// end settles the call's outcome, if nothing has yet. The client hears of it
// after any message that is queued.
func (p *pipe) end(err error) {
	if p.ended {
		return
	}
	p.outcome = statusOf(err)
	p.stop()
	if len(p.unsent) == 0 {
		p.writeEnd()
	}
}

func (p *pipe) stop() {
	p.ended, p.input = true, nil
	p.recharge()
	p.call.onEnd()
}

func (p *pipe) endError() error {
	if p.outcome == nil {
		return errStreamGone
	}
	return p.outcome.Err()
}

func (p *pipe) writeEnd() {
	c := p.conn
	switch {
	case p.partsDue > 0:
		// Clients take a status inside a message for a broken reply. They report this as Unavailable, and may ask again.
		p.reset(http2.ErrCodeRefusedStream)
		return
	case p.outcome != nil && !p.headersSent && c.phase != socketless && errors.Is(p.outcome.Err(), c.server.opts.NotTaken):
		p.reset(http2.ErrCodeRefusedStream)
		return
	case p.plain != nil:
		p.plain.writeEnd()
	case !p.admitted && p.outcome == c.server.refusal.status && !p.headersSent:
		c.writeHeaders(p.id, c.server.refusal.block, http2.FlagHeadersEndStream)
	case !p.headersSent && p.header == nil:
		c.writeHeaders(p.id, encodeFields(grpcResponse, p.trailerFields()), http2.FlagHeadersEndStream)
	case p.outcome == nil && p.trailer == nil:
		p.writeResponseHeaders()
		c.writeHeaders(p.id, okTrailers, http2.FlagHeadersEndStream)
	default:
		p.writeResponseHeaders()
		c.writeHeaders(p.id, encodeFields(p.trailerFields()), http2.FlagHeadersEndStream)
	}
	if !p.inputEnded {
		c.writeReset(p.id, http2.ErrCodeNo)
	}
	p.drop()
}

func (p *pipe) trailerFields() []hpack.HeaderField {
	return append(p.conn.server.endFields(p.outcome), metadataFields(p.trailer)...)
}

// reset aborts the stream for the client's fault.
func (p *pipe) reset(code http2.ErrCode) {
	p.conn.writeReset(p.id, code)
	p.drop()
}

// drop removes the stream from its connection. Its handler may still be running.
func (p *pipe) drop() {
	c := p.conn
	c.streams.remove(p.call)
	c.headerBytes, p.headerSize = c.headerBytes-p.headerSize, 0
	if p.inQueue && c.phase < closing {
		c.waiting = slices.DeleteFunc(c.waiting, func(other *pipe) bool { return other == p })
	}
	p.gone, p.inQueue, p.unsent = true, false, nil
	p.unsentClaim.Release()
	p.recharge()
	if !p.ended {
		p.outcome = cancelled
		p.stop()
	}
}
