package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// memoryFD is a descriptor that moves a few bytes at a time between buffers.
type memoryFD struct {
	input            []byte
	output           bytes.Buffer
	perRead, perSend int
}

func (f *memoryFD) receive(p []byte) (int, error) {
	n := copy(p[:min(len(p), f.perRead)], f.input)
	f.input = f.input[n:]
	return n, nil
}

func (f *memoryFD) send(p []byte) (int, error) { return f.output.Write(p[:min(len(p), f.perSend)]) }
func (f *memoryFD) await(uint32) error         { return nil }
func (f *memoryFD) acknowledge()               {}
func (f *memoryFD) ready(uint32) bool          { return false }
func (f *memoryFD) favour()                    {}
func (f *memoryFD) closeWrite()                {}
func (f *memoryFD) close()                     {}

func fuzzSeeds(t testing.TB) (seeds [][]byte) {
	message := must(encode(streamAsking(1))).bytes
	for _, script := range []func(*rawClient){
		func(c *rawClient) { c.call(unaryPath, asking(1)); c.call(unaryPath, carrying(21)) },
		func(c *rawClient) {
			id := c.open(duplexPath, hpack.HeaderField{Name: "grpc-timeout", Value: "1S"}, hpack.HeaderField{Name: "grpc-encoding", Value: "gzip"})
			_ = c.framer.WriteDataPadded(id, false, message, make([]byte, 3))
			_ = c.framer.WriteData(id, false, message[:3])
			_ = c.framer.WriteWindowUpdate(id, 10)
			_ = c.framer.WriteRSTStream(id, http2.ErrCodeCancel)
		},
		func(c *rawClient) {
			_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
			c.call(unaryPath, asking(1))
			c.call(duplexPath, streamAsking(1))
			_ = c.framer.WritePing(false, bandwidthProbe)
			_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
			_ = c.framer.WriteWindowUpdate(0, 1<<20)
		},
		func(c *rawClient) {
			block := encodeFields([]hpack.HeaderField{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/"}})
			_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:2], EndStream: true})
			_ = c.framer.WriteContinuation(1, true, block[2:])
		},
	} {
		var input bytes.Buffer
		script(newRawClient(t, &input, nil))
		seeds = append(seeds, input.Bytes())
	}
	return seeds
}

// FuzzConn feeds a connection arbitrary bytes in arbitrary pieces. It must not
// panic, must send only well-formed frames, and must give back all it took.
func FuzzConn(f *testing.F) {
	for i, seed := range fuzzSeeds(f) {
		f.Add(seed, uint8(50*i), uint8(255-50*i))
	}
	large := &testpb.SimpleResponse{Payload: carrying(defaultWindow + 10).Payload}
	server := newFixture(f, setup{
		service: service{
			duplex: parkedEcho(func() {}),
			unary: func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
				return &testpb.SimpleResponse{}, nil
			},
		},
		inline: func(call *Stream, request []byte) bool {
			if len(request)%2 == 0 {
				answerWith(call)(large, nil)
			}
			return len(request)%2 == 0
		},
	})
	var p parser
	p.init()
	f.Fuzz(func(t *testing.T, input []byte, perRead, perSend uint8) {
		fd := &memoryFD{input: input, perRead: int(perRead) + 1, perSend: int(perSend)*16 + 1}
		server.conns.used.Add(1)
		c := newConn(server.Server, fd, &net.TCPAddr{}, &net.TCPAddr{})
		for range len(input)/fd.perRead + 10 {
			c.takeTurn(&p)
		}
		c.mu.Lock()
		c.close()
		c.unlock()
		waittest.Until(t, "every limit to be given back", server.idle)

		framer := http2.NewFramer(nil, &fd.output)
		framer.ReadMetaHeaders = hpack.NewDecoder(defaultTableSize, nil)
		framer.SetMaxReadFrameSize(maxFrameSize)
		for {
			if _, err := framer.ReadFrame(); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return
			} else if err != nil {
				t.Fatalf("the server sent a bad frame: %v", err)
			}
		}
	})
}
