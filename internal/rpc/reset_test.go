package rpc

import (
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A proxy gives up a pooled connection, or the whole server, for a frame on a stream that is over.
func TestFramesThatCrossOurResetAreIgnored(t *testing.T) {
	c := start(t, setup{}).raw()
	id := c.open("/no.Such/Method")
	_ = c.framer.WriteData(id, false, []byte("first"))
	_ = c.framer.WriteData(id, false, []byte("second"))
	trailers := encodeFields([]hpack.HeaderField{{Name: "checksum", Value: "1"}})
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: trailers, EndHeaders: true, EndStream: true})
	next := c.call(unaryPath, asking(1))
	var resets []http2.ErrCode
	await(c, func(f http2.Frame) bool {
		if reset, ok := f.(*http2.RSTStreamFrame); ok {
			resets = append(resets, reset.ErrCode)
		}
		return f.Header().StreamID == next
	})
	if len(resets) != 1 || resets[0] != http2.ErrCodeNo {
		t.Errorf("the server sent resets %v, want one with no error", resets)
	}
}
