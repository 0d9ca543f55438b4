package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/memory"
)

// phase is where a connection is in its life. It only moves forward.
type phase uint8

const (
	serving    phase = iota
	warned           // told to go away; calls already on their way are still taken
	draining         // told which call was the last
	closing          // sending its last bytes; input is discarded
	halfShut         // waiting for the client to hang up
	socketless       // that of a LocalCall, from its start; no frames are written
	closed
)

// conn is one HTTP/2 connection. Its methods need mu unless they say otherwise.
type conn struct {
	server  *Server
	count   *gauge // in which it has its place
	account *memory.Account
	second  *memory.Account // see Stream.AccountIn; under mu
	tls     *tls.Conn       // over sock, or nil
	tracker Tracker         // of tls, or nil
	// belowTLS is between tls and sock.
	belowTLS  *countedConn
	insideTLS tlsMemory
	// usesLink is false for a client on this machine. Its prompt acknowledgements would hide the queue.
	usesLink bool
	// commonName is from the client's certificate, if chains vouch for one.
	commonName string
	hasURI     bool // that certificate has one too
	chains     [][]*x509.Certificate
	// polled is what sock.fd points to, outside the simulator. Here it needs no fetch from memory of its own.
	polled polledFD

	mu         sync.Mutex
	sock       socket
	awaited    uint32 // epoll events
	onHold     bool   // see held
	phase      phase
	phaseStart time.Time
	moves      moves
	awayDelay  time.Duration // of the [Stream.SendAway] that is pending, or zero

	// Input.
	parser     *parser // lent for a turn
	preface    string  // what is still to come of it
	greeted    bool    // the client's first SETTINGS has arrived
	partial    []byte  // the start of a frame
	block      *headerBlock
	headers    headerTable
	metadata   *metadataSet // of the last call, for the next to share
	owed       int          // received, and not yet returned to the client's window
	idleFrames int
	lastRead   time.Time
	lastData   time.Time
	streak     uint8 // see eagerStreak

	// Streams.
	streams streamTable
	lastID  uint32 // the highest that the client has used
	// lastReset is the highest stream that this end has reset. Frames for it, or for
	// an older one that is over, may have crossed a reset, and so are ignored.
	lastReset uint32
	handlers  int // calls not yet done, reset or not
	unary     int // those of them that will send one reply soon

	tally tally // published by the next flush, if one is due

	// Output.
	out          *buffer // frames for the next write; nil between writes
	waiting      []*pipe // have data and stream window, in turn order
	awaitingLink int     // streams
	window       int
	streamWindow int
	inTurn       bool // the poller will flush when its turn ends
	flushDue     bool // a worker, or whoever holds a reply, will flush
	lastWrite    time.Time
	ride         ride
	ping         pingState
	delivery     delivery

	// Memory.
	streamBytes int  // the sum of the streams' charges
	eventBytes  int  // the part of that which is for streams that offer their messages
	headerBytes int  // the part of it that is metadata, which never moves
	charged     int  // this connection's queues, as its account has them
	moved       int  // message bytes in and out since the last sweep
	turns       int  // since the last sweep
	wasCharged  bool // ever since the last sweep
}

func newConn(s *Server, fd descriptor, remote, local net.Addr) *conn {
	now := time.Now()
	c := &conn{
		server: s, count: &s.conns, account: s.opts.Memory.NewAccount(),
		sock:     socket{fd: fd, remote: remote, local: local},
		usesLink: onAnotherMachine(remote, local),
		// A new socket is writable, which earns it a first turn to send the
		// settings and to read whatever TLS has already buffered.
		awaited:    unix.EPOLLIN | unix.EPOLLOUT,
		phaseStart: now, lastRead: now,
		preface: http2.ClientPreface,
		window:  defaultWindow, streamWindow: defaultWindow,
		flushDue: true,
		headers:  headerTable{limit: defaultTableSize},
	}
	c.writeFrame(http2.FrameSettings, 0, 0, s.settings())
	c.writeWindowUpdate(0, connWindow-defaultWindow)
	s.open.Add(1)
	return c
}

func (s *Server) settings() []byte {
	const tableSizeBytes = 6 // it is the first
	if s.opts.LongTokens {
		return ourSettings[tableSizeBytes:]
	}
	return ourSettings
}

var ourSettings = func() (payload []byte) {
	for _, setting := range []http2.Setting{
		{ID: http2.SettingHeaderTableSize, Val: headerTableSize},
		{ID: http2.SettingMaxConcurrentStreams, Val: maxConnStreams},
		{ID: http2.SettingInitialWindowSize, Val: streamWindow},
		{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderSize},
	} {
		payload = binary.BigEndian.AppendUint16(payload, uint16(setting.ID))
		payload = binary.BigEndian.AppendUint32(payload, setting.Val)
	}
	return payload
}()

// unlock sends or schedules whatever was written under the lock, settles the
// connection's account with the budget, and releases mu.
func (c *conn) unlock() {
	if c.out != nil && !c.inTurn && !c.flushDue && !c.ride.waiting && !c.onHold {
		c.flushNowOrSoon()
	}
	if !c.inTurn && !c.flushDue {
		c.tally.publish()
	}
	c.settle()
	c.mu.Unlock()
}

func (c *conn) settle() {
	if queued := c.queued(); queued != c.charged {
		c.account.Add(int64(queued - c.charged))
		c.charged = queued
		c.wasCharged = c.wasCharged && c.inTransit()
	}
}

func (c *conn) queued() int {
	n := c.streamBytes + cap(c.partial) + cap(c.sock.unsent)
	if c.block != nil {
		n += cap(c.block.encoded)
	}
	return n
}

// affords reports whether the connection's share of the budget has room for that many more bytes.
func (c *conn) affords(bytes int) bool {
	return c.account.Affords(int64(c.queued() - c.charged + bytes))
}

// affordsCall is affords for anything but events. Those wait for the link through no fault of the client's,
// so they must not cost it its keep-alives and reads.
func (c *conn) affordsCall(bytes int) bool { return c.affords(bytes - c.eventBytes) }

// fairTurns let a client move minProgress, even through the least of usual windows.
const fairTurns = 8

// stalled reports whether the connection has sat on queued bytes for a whole sweep, and it is not the server that owes it a turn.
func (c *conn) stalled() bool {
	return c.wasCharged && c.inTransit() && c.moved < minProgress && !c.onHold && c.awaitingLink == 0 && !c.overdue()
}

// overdue reports whether the connection is ready for a turn, and has had too few in this sweep to be judged by them.
func (c *conn) overdue() bool { return c.turns < fairTurns && c.sock.fd.ready(c.awaited) }

func (c *conn) inTransit() bool { return c.charged > c.headerBytes }

func (c *conn) holdsOversize() bool {
	for s := range c.streams.all {
		if s.unsentClaim.Oversize() {
			return true
		}
	}
	return false
}

// tick runs the connection's timers.
func (c *conn) tick(now time.Time) {
	c.idleFrames, c.moved, c.turns, c.wasCharged = 0, 0, 0, c.inTransit()
	switch {
	case c.phase >= closing:
		if now.Sub(c.phaseStart) > lingerTime {
			c.close()
		}
	case !c.greeted:
		if now.Sub(c.phaseStart) > greetingTimeout {
			c.close()
		}
	case c.wentDark(now):
		c.close()
	default:
		c.tickPings(now)
	}
}

func (c *conn) enter(next phase) { c.phase, c.phaseStart = next, time.Now() }

// warnOfShutdown is the first of a drain's two steps. Calls that the client
// sent before hearing of it arrive before its answer to the ping.
func (c *conn) warnOfShutdown() {
	if c.phase == serving {
		c.enter(warned)
		c.writeGoAway(maxStreamID, http2.ErrCodeNo)
		c.writeFrame(http2.FramePing, 0, 0, drainPing[:])
	}
}

// startDraining is the second step.
func (c *conn) startDraining() {
	if c.phase == warned {
		c.enter(draining)
		c.writeGoAway(c.lastID, http2.ErrCodeNo)
	}
}

// fail ends the connection for breaking the protocol.
func (c *conn) fail(code http2.ErrCode) {
	if c.phase >= closing {
		return
	}
	c.server.opts.Logger.Debug("closing a connection", "client", c.sock.remote, "reason", code)
	c.writeGoAway(c.lastID, code)
	c.enter(closing)
	c.dropStreams()
}

// finishIfDone hangs up once a closing or drained connection has sent
// everything. Closing outright could reset it and discard those last bytes.
func (c *conn) finishIfDone() {
	done := c.phase == closing || c.phase == draining && c.streams.count == 0
	if !done || c.out != nil || len(c.sock.unsent) > 0 {
		return
	}
	c.enter(closing)
	c.sendCloseNotify()
	if len(c.sock.unsent) == 0 { // or else the next flush comes back here
		c.enter(halfShut)
		c.sock.fd.closeWrite()
	}
}

// sendCloseNotify tells a TLS client that nothing follows. OpenSSL reports an end
// without it as an error. It is sent only once, and never after part of a record.
func (c *conn) sendCloseNotify() {
	if c.tls != nil && len(c.sock.unsent) == 0 {
		_ = c.tls.CloseWrite() // the socket keeps a failure
	}
}

// hangUp is close for a caller that does not hold mu.
func (c *conn) hangUp() {
	c.mu.Lock()
	defer c.unlock()
	c.close()
}

func (c *conn) close() {
	if c.phase == closed {
		return
	}
	c.phase = closed
	c.dropStreams()
	c.sendCloseNotify()
	c.out, c.partial, c.block, c.sock.unsent = nil, nil, nil, nil
	c.sock.err = net.ErrClosed
	c.sock.fd.close()
	if c.tracker != nil {
		c.tracker.Forget(c.tls)
	}
	c.count.release()
	c.server.open.Done()
}

func (c *conn) dropStreams() {
	for s := range c.streams.all {
		s.drop()
	}
	c.waiting = nil
}
