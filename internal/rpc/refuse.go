package rpc

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/swapline/swapline/internal/serve/admit"
)

// refuseUnopened refuses a call in a late pass without making a stream for it, which would
// cost more than all the rest. It reports false for any call but the usual kind: one that
// gets the server's own refusal, and whose whole request is the next frame.
func (c *conn) refuseUnopened(id uint32, fields []hpack.HeaderField) bool {
	p := c.parser
	if !p.terms.Late || p.calls-p.earlierCalls < p.terms.Spared || !endsRequest(p.following, id) {
		return false
	}
	path := slices.IndexFunc(fields, func(f hpack.HeaderField) bool { return f.Name == ":path" })
	if path < 0 {
		return false
	}
	m := c.server.methods[fields[path].Value]
	if m == nil || m.ownRefusal || !m.class.Refuses(admit.Wait{Late: true}) {
		return false
	}
	p.calls++
	c.lastReset = id // so that the request is passed over
	c.writeHeaders(id, c.server.refusal.block, http2.FlagHeadersEndStream)
	c.server.metrics.shed.Inc()
	c.noteUnopened(m)
	return true
}

// endsRequest reports whether input starts with the last frame of data for a stream.
func endsRequest(input []byte, stream uint32) bool {
	return len(input) >= frameHeaderSize && http2.FrameType(input[3]) == http2.FrameData &&
		http2.Flags(input[4]).Has(http2.FlagDataEndStream) && binary.BigEndian.Uint32(input[5:]) == stream
}
