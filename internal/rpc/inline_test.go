package rpc

import (
	"slices"
	"testing"

	"golang.org/x/net/http2"
	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func (f *fixture) awaitParked() {
	waittest.Until(f.t, "the stream to be parked", func() (parked bool) {
		f.eachConn(func(c *conn) {
			for s := range c.streams.all {
				parked = s.parked
			}
		})
		return parked
	})
}

func TestOnlyALoneMessageIsTakenInline(t *testing.T) {
	offers, done := make(chan int, 10), make(chan struct{})
	f := start(t, setup{service: service{duplex: func(stream duplexStream) error {
		s := StreamOf(stream.Context())
		s.InlineMessages(func(message []byte) bool {
			offers <- len(message)
			if len(message) == 2 {
				s.End(nil)
			}
			return len(message) == 0
		})
		return parkedEcho(func() { close(done) })(stream)
	}}})
	c := f.raw()
	id := c.open(duplexPath)
	taken, declined := must(encode(streamAsking())).bytes, must(encode(streamAsking(1))).bytes
	for _, step := range []struct {
		name           string
		frames         [][]byte
		offers, echoes int
	}{
		{"taken", [][]byte{taken}, 1, 0},
		{"declined", [][]byte{declined}, 1, 1},
		{"two together", [][]byte{slices.Concat(taken, taken)}, 0, 2},
		{"in two parts", [][]byte{declined[:3], declined[3:]}, 0, 1},
	} {
		f.awaitParked()
		for _, frame := range step.frames {
			_ = c.framer.WriteData(id, false, frame)
		}
		for range step.echoes {
			await[*http2.DataFrame](c, nil)
		}
		c.sync()
		if len(offers) != step.offers {
			t.Errorf("%s: %d messages were offered", step.name, len(offers))
		}
		for len(offers) > 0 {
			<-offers
		}
	}
	f.awaitParked()
	ending := must(encode(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{}})).bytes
	_ = c.framer.WriteData(id, false, ending)
	<-done // although it ended during the offer
}
