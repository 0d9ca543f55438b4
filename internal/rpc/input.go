package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/serve/admit"
)

// readSize is the most that one connection reads before others get a turn.
const readSize = 64 << 10

// pass is one visit to the sockets that are ready.
type pass struct {
	now      time.Time  // when it began
	wait     admit.Wait // of the calls that it finds
	short    bool       // processors are, so no client counts as eager
	sawEager bool       // it has found a client that cannot afford pacing
	calls    int        // that it has admitted
	requests int        // frames of them that it has found, and new connections
	unasked  int        // visits that have found neither
	offered  int        // calls that inline handlers have been offered
}

// add sums up what a share of the pass has found.
func (p *pass) add(share *pass) {
	p.sawEager = p.sawEager || share.sawEager
	p.calls += share.calls
	p.requests += share.requests
	p.unasked += share.unasked
}

// parser is the working memory for input. The poller lends one to each
// connection for its turn, so that none needs its own.
type parser struct {
	pass

	plain      []byte
	ciphertext []byte
	frame      bytes.Reader
	framer     *http2.Framer // reads frame

	fields     []hpack.HeaderField // of the header block being decoded
	fieldBytes uint32
	texts      textCache
	recent     [4][]hpack.HeaderField // of the latest new metadata sets, for other connections to share
}

func (p *parser) init() {
	p.plain = make([]byte, frameHeaderSize+maxFrameSize+readSize)
	p.ciphertext = make([]byte, readSize)
	p.framer = http2.NewFramer(nil, &p.frame)
	p.framer.SetReuseFrames()
	p.framer.AllowIllegalReads = true // frame order is per connection: onFrame checks it
}

// takeTurn reads what has arrived and writes what it can. It takes the lock.
func (c *conn) takeTurn(p *parser) {
	c.mu.Lock()
	defer c.unlock()
	if c.phase == closed || c.held() {
		return
	}
	c.prefetchForInput()
	c.parser, c.inTurn = p, true
	c.turns++
	before := p.requests
	if !c.greeted {
		p.requests++
	}
	err := c.read()
	if c.inTurn = false; p.requests == before {
		p.unasked++
	}
	if err != nil {
		c.noteHangUp()
		c.close()
		return
	}
	if c.greeted && len(c.waiting) > 0 {
		p.sawEager = true // a large reply is waiting on the poller
	}
	c.flush()
}

// noteHangUp has nothing more sent if the client has closed its socket. TLS would
// say farewell, and the packet and the reset that answers it cost as much as a read.
func (c *conn) noteHangUp() {
	if c.tls != nil && c.sock.err == nil {
		_, c.sock.err = c.sock.fd.receive(c.parser.ciphertext)
	}
}

func (c *conn) read() error {
	p := c.parser
	if c.tls == nil {
		return c.readFrames(c.sock.fd.receive)
	}
	n, err := c.sock.fd.receive(p.ciphertext)
	c.sock.incoming = p.ciphertext[:n]
	for err == nil && c.phase < closing {
		err = c.readFrames(c.tls.Read)
	}
	c.sock.incoming = nil
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}

// readFrames reads once, and handles every frame that is then complete.
func (c *conn) readFrames(read func([]byte) (int, error)) error {
	p := c.parser
	kept := copy(p.plain, c.partial)
	n, err := read(p.plain[kept:])
	if n == 0 || c.phase >= closing {
		return err
	}
	c.lastRead = p.now
	input := c.skipPreface(p.plain[:kept+n])
	for len(input) >= frameHeaderSize && c.phase < closing {
		size := frameHeaderSize + int(input[0])<<16 + int(input[1])<<8 + int(input[2])
		if size > frameHeaderSize+maxFrameSize {
			c.fail(http2.ErrCodeFrameSize)
		} else if size <= len(input) {
			c.parseFrame(input[:size])
			input = input[size:]
		} else {
			break
		}
	}
	c.partial = nil
	if len(input) > 0 && c.phase < closing {
		c.partial = bytes.Clone(input)
	}
	return err
}

func (c *conn) skipPreface(input []byte) []byte {
	n := min(len(c.preface), len(input))
	if string(input[:n]) != c.preface[:n] {
		c.fail(http2.ErrCodeProtocol)
	}
	c.preface = c.preface[n:]
	return input[n:]
}

func (c *conn) parseFrame(encoded []byte) {
	err := c.onFrame(encoded)
	if c.idleFrames > maxIdleFrames {
		err = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if err == nil {
		return
	}
	// Every error of the framer's ends the connection: after a bad HEADERS
	// frame, for one, the header table is out of step.
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.fail(http2.ErrCode(code))
	} else {
		c.fail(http2.ErrCodeProtocol)
	}
}

var (
	errProtocol    error = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl error = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// onFrame handles one frame. An error ends the connection.
func (c *conn) onFrame(encoded []byte) error {
	payload := encoded[frameHeaderSize:]
	header := http2.FrameHeader{
		Length: uint32(len(payload)), Type: http2.FrameType(encoded[3]), Flags: http2.Flags(encoded[4]),
		StreamID: binary.BigEndian.Uint32(encoded[5:]) & maxStreamID,
	}
	if (c.block != nil) != (header.Type == http2.FrameContinuation) || !c.greeted && header.Type != http2.FrameSettings {
		return errProtocol
	}
	if header.Length == 0 || header.Type != http2.FrameData && header.Type != http2.FrameHeaders {
		c.idleFrames++
	}
	// The two frames of a usual call have nothing but their payload, and need no framer.
	switch last, others := header.Flags.Has(http2.FlagDataEndStream), header.Flags&^http2.FlagDataEndStream; {
	case header.Type == http2.FrameData && others == 0:
		return c.onData(header, payload)
	case header.Type == http2.FrameHeaders && others == http2.FlagHeadersEndHeaders && header.StreamID%2 == 1:
		return c.onHeaderBlock(headerBlock{header.StreamID, last, payload})
	}
	c.parser.frame.Reset(encoded)
	frame, err := c.parser.framer.ReadFrame()
	if err != nil {
		return err
	}
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		return c.onHeaders(f)
	case *http2.ContinuationFrame:
		return c.onContinuation(f)
	case *http2.DataFrame:
		return c.onData(header, f.Data())
	case *http2.WindowUpdateFrame:
		return c.onWindowUpdate(f)
	case *http2.RSTStreamFrame:
		return c.onReset(f)
	case *http2.SettingsFrame:
		return c.onSettings(f)
	case *http2.PingFrame:
		c.onPing(f)
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// stream returns the open stream with this ID, or nil if it is over. It is an
// error if the client has not opened it yet.
func (c *conn) stream(id uint32) (*Stream, error) {
	// While draining, new streams are ignored without being remembered.
	if id%2 == 0 || id > c.lastID && c.phase < draining {
		return nil, errProtocol
	}
	return c.streams.get(id), nil
}

func (c *conn) onData(f http2.FrameHeader, data []byte) error {
	s, err := c.stream(f.StreamID)
	if err != nil {
		return err
	}
	if len(data) > 0 && (s == nil || len(s.input) == 0) { // the start of a message
		c.noteData(s)
	}
	c.parser.requests++
	if c.owed += int(f.Length); c.owed >= connWindow/4 {
		c.writeWindowUpdate(0, c.owed)
		c.owed = 0
	}
	switch {
	case s == nil:
		if f.StreamID > c.lastReset && f.StreamID <= c.lastID {
			c.writeReset(f.StreamID, http2.ErrCodeStreamClosed)
		}
	case s.inputEnded:
		s.reset(http2.ErrCodeStreamClosed)
	case s.owed+int(f.Length) > streamWindow:
		s.reset(http2.ErrCodeFlowControl)
	default:
		s.owed += int(f.Length)
		c.moved += len(data)
		s.onInput(data, f.Flags.Has(http2.FlagDataEndStream))
	}
	return nil
}

// noteData finds out whether the client is eager: whether, time after time, it
// sends while a call is in progress or soon after one.
func (c *conn) noteData(s *Stream) {
	now := c.parser.now
	switch {
	case c.unary == 0 && now.Sub(c.lastWrite) > eagerGap && now.Sub(c.lastData) > eagerGap:
		c.streak = 0
	case c.streak < eagerStreak:
		c.streak++
	}
	c.lastData = now
	eager := c.streak == eagerStreak && !c.parser.short
	if eager {
		c.parser.sawEager = true
	}
	if s != nil {
		s.eager.Store(eager)
	}
}

func (c *conn) onWindowUpdate(f *http2.WindowUpdateFrame) error {
	if f.StreamID == 0 {
		if c.window += int(f.Increment); c.window > maxWindow {
			return errFlowControl
		}
		return nil
	}
	s, err := c.stream(f.StreamID)
	if s != nil && !s.growWindow(int(f.Increment)) {
		s.reset(http2.ErrCodeFlowControl)
	}
	return err
}

func (c *conn) onReset(f *http2.RSTStreamFrame) error {
	s, err := c.stream(f.StreamID)
	if s != nil {
		c.idleFrames-- // a client may cancel all its calls at once
		s.drop()
	}
	return err
}

func (c *conn) onSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		c.headers.lowered = !c.server.opts.LongTokens
		return nil
	}
	c.greeted = true
	window := c.streamWindow
	err := f.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			window = int(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	if change := window - c.streamWindow; change != 0 {
		c.streamWindow = window
		c.idleFrames += c.streams.count / 16 // this frame is dearer than most
		for s := range c.streams.all {
			if !s.growWindow(change) {
				return errFlowControl
			}
		}
	}
	c.writeFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	return nil
}
