package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// bandwidthProbe is the payload of the ping with which grpc-go sizes its windows.
var bandwidthProbe = []byte{2, 4, 16, 16, 9, 14, 7, 7}

// headerBlock gathers what matters from the header block being decoded.
type headerBlock struct {
	endsStream    bool
	code, message string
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

func (c *leanConn) read() {
	c.socket.drained = false
	for c.err == nil {
		n, err := c.socket.receive(c.loop.readBuffer)
		if problem := c.consume(c.loop.readBuffer[:n]); problem != nil {
			err = problem
		}
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		if err != nil {
			c.fail(err)
		}
	}
}

// consume handles every whole frame, and keeps the rest for next time.
func (c *leanConn) consume(input []byte) error {
	if len(input) == 0 {
		return nil
	}
	if len(c.partial) > 0 {
		input = append(c.partial, input...)
	}
	for len(input) >= frameHeaderBytes && c.err == nil {
		end := frameHeaderBytes + int(binary.BigEndian.Uint32(input)>>8)
		if len(input) < end {
			break
		}
		err := c.handle(http2.FrameType(input[3]), http2.Flags(input[4]), binary.BigEndian.Uint32(input[5:]), input[frameHeaderBytes:end])
		if err != nil {
			return err
		}
		input = input[end:]
	}
	c.partial = append([]byte(nil), input...)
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
		if flags.Has(http2.FlagPingAck) {
			c.probing = false
		} else {
			c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, payload)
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
	c.unacked += len(payload)
	if !c.probing || c.unacked >= ackThreshold {
		c.writeNumber(http2.FrameWindowUpdate, 0, c.unacked)
		c.unacked = 0
	}
	if !c.probing {
		c.probing = true
		c.writeFrame(http2.FramePing, 0, 0, bandwidthProbe)
	}
	if s, _ := c.find(id); s != nil {
		s.handleData(payload)
	}
}

func (c *leanConn) handleHeaders(flags http2.Flags, id uint32, payload []byte) error {
	c.header.endsStream = c.header.endsStream || flags.Has(http2.FlagHeadersEndStream)
	if _, err := c.decoder.Write(payload); err != nil || !flags.Has(http2.FlagHeadersEndHeaders) {
		return err
	}
	header := c.header
	c.header = headerBlock{}
	if s, _ := c.find(id); s != nil && header.endsStream {
		s.end(header.status())
	}
	return c.decoder.Close()
}

func (c *leanConn) handleSettings(payload []byte) {
	const settingBytes = 6
	for ; len(payload) >= settingBytes; payload = payload[settingBytes:] {
		value := binary.BigEndian.Uint32(payload[2:])
		switch http2.SettingID(binary.BigEndian.Uint16(payload)) {
		case http2.SettingHeaderTableSize:
			c.headers.shrink(value)
		case http2.SettingInitialWindowSize:
			for _, s := range c.streams {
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
	s, _ := c.find(id)
	switch {
	case kind == http2.FrameGoAway:
		// Calls that the server has accepted may still finish.
		for _, s := range slices.Clone(c.streams) {
			if s.id > number || !s.unary() {
				s.end(status.Error(codes.Unavailable, "the server is going away"))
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
		s.write(s.backlog)
	case http2.ErrCode(number) == http2.ErrCodeRefusedStream:
		s.end(status.Error(codes.Unavailable, "the server refused the stream"))
	default:
		s.end(status.Errorf(codes.Internal, "the server reset the stream: %v", http2.ErrCode(number)))
	}
}

func (c *leanConn) sendBacklog() {
	for _, s := range c.streams {
		s.write(s.backlog)
	}
}
