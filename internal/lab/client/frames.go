package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrUnprocessed ends a call that crossed the server's word to go away. grpc-go sends such a call once more, even a write.
var ErrUnprocessed = status.Error(codes.Unavailable, "the server is going away")

// headerBlock gathers what matters from the header block being decoded.
type headerBlock struct {
	begun, endsStream bool
	code, message     string
}

func (h *headerBlock) add(field hpack.HeaderField) {
	switch field.Name {
	case "grpc-status":
		h.code = field.Value
	case "grpc-message":
		h.message = field.Value
	}
}

func (h *headerBlock) status() error {
	code, err := strconv.ParseUint(h.code, 10, 32)
	if err != nil {
		return status.Error(codes.Internal, "the stream ended without a gRPC status")
	}
	message, err := url.PathUnescape(h.message)
	if err != nil {
		message = h.message
	}
	return status.Error(codes.Code(code), message)
}

// read takes in one visit's worth of input, and puts the connection in line again if there is more.
func (c *leanConn) read(since time.Time) {
	c.socket.drained, c.socket.allowance = false, c.allowance(since)
	if c.greeted != nil {
		c.unread += time.Since(since)
	}
	if c.handshake != nil && !c.shakeHands() {
		return
	}
	for buffer := c.loop.readBuffer; c.err == nil; {
		n, err := c.socket.receive(buffer[len(c.partial):])
		if n > 0 {
			c.heard = since
			err = cmp.Or(c.consume(buffer[:copy(buffer, c.partial)+n]), err)
			c.loop.reclaimBuffer()
		}
		if err == unix.EAGAIN { //nolint:errorlint // neither the socket nor crypto/tls wraps it
			if !c.socket.drained {
				c.loop.line(c, since)
			}
			return
		}
		if err != nil {
			c.fail(err)
		}
	}
}

// allowance returns how much a visit may read of input that has waited since then. A reply can lie behind a watch's
// backlog, and must not wait one more lap of the loop for each readBytes of that: a real client has no such laps.
func (c *leanConn) allowance(since time.Time) int {
	const bytesPerMillisecond, most = 32 << 10, 4 << 20
	if len(c.streams.calls) == 0 {
		return readBytes
	}
	return int(min(max(time.Since(since).Milliseconds()*bytesPerMillisecond, readBytes), most))
}

// consume handles every whole frame, and keeps the rest for next time.
func (c *leanConn) consume(input []byte) error {
	for len(input) >= frameHeaderBytes && c.err == nil {
		end := frameHeaderBytes + int(binary.BigEndian.Uint32(input)>>8)
		if end > frameHeaderBytes+maxFrameBytes {
			return fmt.Errorf("a frame of %d bytes", end)
		}
		if len(input) < end {
			break
		}
		err := c.handle(http2.FrameType(input[3]), http2.Flags(input[4]), binary.BigEndian.Uint32(input[5:]), input[frameHeaderBytes:end])
		if err != nil {
			return err
		}
		input = input[end:]
	}
	c.partial = append(c.recycle(c.partial), input...)
	return nil
}

func (c *leanConn) handle(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) error {
	switch kind {
	case http2.FrameData, http2.FrameHeaders, http2.FrameContinuation:
		if flags&(http2.FlagHeadersPadded|http2.FlagHeadersPriority) != 0 {
			return errors.New("the lean client takes no padding or priorities")
		}
		if kind == http2.FrameData {
			c.handleData(id, payload)
			return nil
		}
		return c.handleHeaders(flags, id, payload)
	case http2.FramePing:
		if !flags.Has(http2.FlagPingAck) {
			c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, payload)
		} else if bytes.Equal(payload, bandwidthProbe) {
			c.probed()
		}
	case http2.FrameSettings:
		if !flags.Has(http2.FlagSettingsAck) {
			c.handleSettings(payload)
		}
	case http2.FrameWindowUpdate, http2.FrameRSTStream, http2.FrameGoAway:
		if len(payload) < 4 {
			return fmt.Errorf("a short %v frame", kind)
		}
		c.handleNumber(kind, id, binary.BigEndian.Uint32(payload))
	}
	return nil
}

func (c *leanConn) handleData(id uint32, payload []byte) {
	if len(payload) == 0 {
		return
	}
	c.received(len(payload))
	if s := c.streams.find(id); s != nil {
		s.handleData(payload)
	}
}

func (c *leanConn) handleHeaders(flags http2.Flags, id uint32, payload []byte) error {
	alone := !c.header.begun && flags.Has(http2.FlagHeadersEndHeaders) && standsAlone(payload)
	header, known := c.loop.knownBlocks[string(payload)]
	ends := c.header.endsStream || flags.Has(http2.FlagHeadersEndStream)
	if !known || !alone || !c.noTable {
		c.header.begun, c.header.endsStream = true, ends
		if _, err := c.decoder.Write(payload); err != nil || !flags.Has(http2.FlagHeadersEndHeaders) {
			return err
		}
		if err := c.decoder.Close(); err != nil {
			return err
		}
		header, c.header, c.noTable = c.header, headerBlock{}, alone
		if alone && len(c.loop.knownBlocks) < mostKnownBlocks {
			c.loop.knownBlocks[string(payload)] = header
		}
	}
	if ends {
		if s := c.streams.find(id); s != nil {
			s.end(header.status())
		}
	}
	return nil
}

const mostKnownBlocks = 64

// standsAlone reports whether a block sets the table's size to zero, and leaves it so.
// It then means the same on any connection, and need be decoded only once.
func standsAlone(block []byte) bool {
	const sizeUpdate, kindBits = 0x20, 0xe0
	return len(block) > 1 && block[0] == sizeUpdate && block[1]&kindBits != sizeUpdate
}

func (c *leanConn) handleSettings(payload []byte) {
	const settingBytes = 6
	for ; len(payload) >= settingBytes; payload = payload[settingBytes:] {
		value := binary.BigEndian.Uint32(payload[2:])
		switch http2.SettingID(binary.BigEndian.Uint16(payload)) {
		case http2.SettingHeaderTableSize:
			c.headers.shrink(value)
		case http2.SettingInitialWindowSize:
			for _, s := range c.streams.all() {
				s.window += int(value) - c.streamWindow
			}
			c.streamWindow = int(value)
		}
	}
	c.greet(nil)
	c.writeFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	c.sendBacklog()
}

func (c *leanConn) handleNumber(kind http2.FrameType, id, number uint32) {
	s := c.streams.find(id)
	switch {
	case kind == http2.FrameGoAway:
		// Calls and streams that the server has accepted go on.
		c.retired = true
		for _, s := range c.streams.all() {
			if s.id > number {
				s.end(ErrUnprocessed)
			}
		}
	case kind == http2.FrameWindowUpdate && id == 0:
		exhausted := c.window == 0
		if c.window += int(number); exhausted {
			c.sendBacklog()
		}
	case s == nil:
	case kind == http2.FrameWindowUpdate:
		s.window += int(number)
		s.backlog = s.write(s.backlog)
	case http2.ErrCode(number) == http2.ErrCodeRefusedStream:
		s.end(status.Error(codes.Unavailable, "the server refused the stream"))
	default:
		s.end(status.Errorf(codes.Internal, "the server reset the stream: %v", http2.ErrCode(number)))
	}
}

func (c *leanConn) sendBacklog() {
	for _, s := range c.streams.all() {
		s.backlog = s.write(s.backlog)
	}
}
