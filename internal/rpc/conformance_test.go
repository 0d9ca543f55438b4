package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	testpb "google.golang.org/grpc/interop/grpc_testing"
)

func fieldOf(frame *http2.MetaHeadersFrame, name string) string {
	return (&metadataSet{fields: frame.Fields}).get(name)
}

func TestAnUnknownCompressionIsToldOfTheKnownOnes(t *testing.T) {
	c := start(t, setup{}).raw()
	c.open(unaryPath, hpack.HeaderField{Name: "grpc-encoding", Value: "snappy"})
	reply := await[*http2.MetaHeadersFrame](c, nil)
	if fieldOf(reply, "grpc-status") != "12" || fieldOf(reply, "grpc-accept-encoding") != "gzip" {
		t.Errorf("got %v", reply.Fields)
	}
}

func TestARequestThatIsNotGRPCGetsAnHTTPError(t *testing.T) {
	c := start(t, setup{}).raw()
	for _, wrong := range []struct{ verb, contentType, want string }{
		{"GET", "application/grpc", "405"},
		{"POST", "application/json", "415"},
	} {
		id := c.nextID
		c.nextID += 2
		block := encodeFields([]hpack.HeaderField{
			{Name: ":method", Value: wrong.verb}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: unaryPath},
			{Name: "content-type", Value: wrong.contentType},
		})
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true})
		_ = c.framer.WriteData(id, true, must(encode(asking(1))).bytes)
		if got := fieldOf(await[*http2.MetaHeadersFrame](c, nil), ":status"); got != wrong.want {
			t.Errorf("%+v: got %s", wrong, got)
		}
	}
	c.call(unaryPath, asking(1))
	if got := c.awaitStatus(); got != "0" {
		t.Errorf("the next call got status %q", got)
	}
}

func (c *rawClient) callWithin(timeout string) (status string) {
	id := c.open(unaryPath, hpack.HeaderField{Name: "grpc-timeout", Value: timeout})
	_ = c.framer.WriteData(id, true, must(encode(asking(1))).bytes)
	return c.awaitStatus()
}

func TestACallPastItsDeadlineIsNotStarted(t *testing.T) {
	handler := func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
		t.Error("the handler ran")
		return &testpb.SimpleResponse{}, nil
	}
	f := start(t, setup{service: service{unary: handler}})
	if got := f.raw().callWithin("1n"); got != "4" {
		t.Errorf("got status %s", got)
	}
}

// A write that has had its effect keeps its answer, since clients may send it again after DeadlineExceeded.
func TestOnlyAReadLosesAnAnswerThatIsLate(t *testing.T) {
	for reads, want := range map[bool]string{true: "4", false: "0"} {
		f := start(t, setup{
			inline: func(call *Stream, _ []byte) bool {
				answerWith(call)(&testpb.SimpleResponse{}, nil)
				return true
			},
			prepare: func(s *Server) {
				if reads {
					s.Reads(unaryPath)
				}
			},
		})
		c := f.raw()
		if late, timely := c.callWithin("1n"), c.callWithin("1M"); late != want || timely != "0" {
			t.Errorf("reads is %t: a late call got status %s, and another %s", reads, late, timely)
		}
	}
}

func TestAHeaderTableAboveTheAcknowledgedSizeIsRefused(t *testing.T) {
	c := start(t, setup{}).raw()
	callWithTable := func(size uint32) {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		encoder.SetMaxDynamicTableSize(size)
		_ = encoder.WriteField(hpack.HeaderField{Name: ":method", Value: "POST"})
		for _, field := range [][2]string{{":scheme", "http"}, {":path", unaryPath}, {"content-type", "application/grpc"}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextID, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = c.framer.WriteData(c.nextID, true, must(encode(asking(1))).bytes)
		c.nextID += 2
	}
	callWithTable(defaultTableSize) // the client has not heard of our size yet
	early := c.awaitStatus()
	_ = c.framer.WriteSettingsAck()
	callWithTable(headerTableSize)
	if within := c.awaitStatus(); early != "0" || within != "0" {
		t.Fatalf("sound calls got statuses %s and %s", early, within)
	}
	callWithTable(headerTableSize + 1)
	if code := await[*http2.GoAwayFrame](c, nil).ErrCode; code != http2.ErrCodeCompression {
		t.Errorf("got %v", code)
	}
}

// endSpy notes whether its reader has reached the end of the TCP stream.
type endSpy struct {
	net.Conn
	sawEnd atomic.Bool
}

func (s *endSpy) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.sawEnd.Store(err != nil)
	return n, err
}

// crypto/tls stops reading at close_notify. Without one, it reads on to the end of the TCP stream.
func TestTLSEndsWithCloseNotify(t *testing.T) {
	for name, end := range map[string]func(*fixture, *rawClient){
		"after an error": func(_ *fixture, c *rawClient) { c.nextID++; c.open(unaryPath) },
		"at once":        func(f *fixture, _ *rawClient) { f.eachConn((*conn).close) },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, setup{tls: mutualTLS()})
			socket := &endSpy{Conn: must(net.Dial("tcp", f.addr))}
			defer socket.Close()
			_ = socket.SetDeadline(time.Now().Add(patience))
			config := f.tls.Clone()
			config.ServerName, config.NextProtos = "127.0.0.1", []string{http2.NextProtoTLS}
			secure := tls.Client(socket, config)
			c := newRawClient(t, secure, secure)
			c.sync()
			end(f, c)
			if _, err := io.Copy(io.Discard, secure); err != nil || socket.sawEnd.Load() {
				t.Errorf("the connection ended without close_notify: %v", err)
			}
		})
	}
}
