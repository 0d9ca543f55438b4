package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// These tests are not parallel, because they measure the process's memory.

const smallBudget = 8 << 20

func liveBytes() int {
	runtime.GC()
	runtime.GC() // empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// checkMemory returns a check that memory has grown by at most limit, and that
// a well-behaved client is still served.
func (f *fixture) checkMemory(limit int) func() {
	before := liveBytes()
	return func() {
		f.t.Helper()
		if grown := liveBytes() - before; grown > limit {
			f.t.Errorf("memory grew by %d KiB, over the limit of %d", grown>>10, limit>>10)
		}
		must(f.client().UnaryCall(f.t.Context(), asking(100)))
	}
}

func TestFloodsEndTheConnection(t *testing.T) {
	for name, frame := range map[string]func(*http2.Framer) error{
		"ping":          func(f *http2.Framer) error { return f.WritePing(false, [8]byte{}) },
		"probe":         func(f *http2.Framer) error { return f.WritePing(false, bandwidthProbe) },
		"settings":      func(f *http2.Framer) error { return f.WriteSettings() },
		"empty data":    func(f *http2.Framer) error { return f.WriteData(1, false, nil) },
		"priority":      func(f *http2.Framer) error { return f.WritePriority(3, http2.PriorityParam{}) },
		"window update": func(f *http2.Framer) error { return f.WriteWindowUpdate(0, 1) },
		"reset":         func(f *http2.Framer) error { return f.WriteRSTStream(1, http2.ErrCodeCancel) },
		"unknown":       func(f *http2.Framer) error { return f.WriteRawFrame(0xee, 0, 0, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var flood bytes.Buffer
			for framer, i := http2.NewFramer(&flood, nil), 0; i < 5*maxIdleFrames; i++ {
				_ = frame(framer)
			}
			f := start(t, setup{})
			defer f.checkMemory(1 << 20)()
			c := f.raw()
			c.open(duplexPath)
			go func() { _, _ = flood.WriteTo(c.conn) }()
			wantCalm(c)
		})
	}
}

func wantCalm(c *rawClient) {
	c.t.Helper()
	if code := await[*http2.GoAwayFrame](c, nil).ErrCode; code != http2.ErrCodeEnhanceYourCalm {
		c.t.Errorf("GOAWAY with %v", code)
	}
}

func TestEndlessContinuationEndsTheConnection(t *testing.T) {
	c := start(t, setup{}).raw()
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: requestBlock(unaryPath)})
	for range maxHeaderSize/1000 + 1 {
		_ = c.framer.WriteContinuation(1, false, make([]byte, 1000))
	}
	wantCalm(c)
}

func TestHeaderBombEndsTheConnection(t *testing.T) {
	var block bytes.Buffer
	for encoder, i := hpack.NewEncoder(&block), 0; i < 10000; i++ {
		_ = encoder.WriteField(hpack.HeaderField{Name: "a", Value: strings.Repeat("b", 900)})
	}
	c := start(t, setup{}).raw()
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true})
	wantCalm(c)
}

func TestRapidResetIsBoundedAndSparesStreams(t *testing.T) {
	const limit = 50
	var running atomic.Int32
	stubborn := func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
		running.Add(1)
		<-t.Context().Done()
		return &testpb.SimpleResponse{}, nil
	}
	f := start(t, setup{Options: Options{MaxCalls: limit}, service: service{unary: stubborn}})
	c := f.raw()
	for range 10 * limit {
		_ = c.framer.WriteRSTStream(c.call(unaryPath, asking(0)), http2.ErrCodeCancel)
	}
	c.sync()
	waittest.Until(t, "the handlers to start", func() bool { return running.Load() >= limit })

	client := f.client()
	_, err := client.UnaryCall(t.Context(), asking(0))
	wantCode(t, err, codes.ResourceExhausted)
	stream := must(client.FullDuplexCall(t.Context()))
	_ = stream.Send(streamAsking(1))
	must(stream.Recv())
	if got := running.Load(); got != limit {
		t.Errorf("%d handlers ran", got)
	}
}

func (f *fixture) awaitEviction() {
	f.t.Helper()
	waittest.Until(f.t, "stalled clients to be dropped", func() bool {
		return testutil.ToFloat64(f.metrics.stalledConns) > 0 && !f.opts.Memory.Short()
	})
}

func TestClientsThatDoNotReadStayInsideTheBudget(t *testing.T) {
	for name, window := range map[string]uint32{"no window": 0, "full socket": maxWindow} {
		t.Run(name, func(t *testing.T) {
			const clients, calls, replySize = 4, 200, 256 << 10 // 200 MiB
			var replied atomic.Int32
			reply := &testpb.SimpleResponse{Payload: carrying(replySize).Payload}
			f := start(t, setup{Options: Options{Memory: memory.NewPool(smallBudget)}, inline: func(call *Stream, _ []byte) bool {
				answerWith(call)(reply, nil)
				replied.Add(1)
				return true
			}})
			check := f.checkMemory(2 * smallBudget)
			for range clients {
				c := f.raw(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
				_ = c.framer.WriteWindowUpdate(0, maxWindow-defaultWindow)
				for range calls {
					c.call(unaryPath, asking(0))
				}
			}
			waittest.Until(t, "the budget to be spent", func() bool { return testutil.ToFloat64(f.metrics.shed) > calls })
			check()
			f.awaitEviction()
		})
	}
}

func TestUnfinishedRequestsStayInsideTheBudget(t *testing.T) {
	const size = 400 << 10
	f := start(t, setup{Options: Options{Memory: memory.NewPool(smallBudget)}})
	unfinished := append(binary.BigEndian.AppendUint32([]byte{0}, size+1), make([]byte, size)...)
	defer f.checkMemory(2 * smallBudget)()
	c := f.raw()
	for range 200 { // 80 MiB
		id := c.open(unaryPath)
		for piece := range slices.Chunk(unfinished, maxFrameSize) {
			_ = c.framer.WriteData(id, false, piece)
		}
	}
	if got := c.awaitStatus(); got != "8" {
		t.Errorf("status %s, want ResourceExhausted, which says that the call had no effect", got)
	}
}

func TestSlowReaderHoldsBackOnlyItsOwnStream(t *testing.T) {
	const messages, size = 100, 1 << 20
	f := start(t, setup{})
	check := f.checkMemory(24 << 20) // the client may itself buffer 16 MiB
	client := f.client()
	slow := must(client.FullDuplexCall(t.Context()))
	_ = slow.Send(streamAsking(slices.Repeat([]int32{size}, messages)...))
	waittest.Until(t, "a message to be queued", func() bool { return f.opts.Memory.Used() >= size/2 })
	must(client.UnaryCall(t.Context(), asking(size)))
	check()
	for range messages {
		must(slow.Recv())
	}
}

func TestSendingPastTheWindowResetsTheStream(t *testing.T) {
	deaf := func(stream duplexStream) error { <-stream.Context().Done(); return nil }
	c := start(t, setup{service: service{duplex: deaf}}).raw()
	id := c.open(duplexPath)
	for range streamWindow/maxFrameSize + 1 {
		_ = c.framer.WriteData(id, false, make([]byte, maxFrameSize)) // many empty messages
	}
	if code := await[*http2.RSTStreamFrame](c, nil).ErrCode; code != http2.ErrCodeFlowControl {
		t.Errorf("reset with %v", code)
	}
}

func TestClientThatDoesNotReadIsNotReadFrom(t *testing.T) {
	f := start(t, setup{})
	defer f.checkMemory(4 << 20)()
	c := f.raw()
	_ = c.conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	// The flood has to end before memory is read, or its own garbage would count.
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer func() { stop(); _ = c.conn.SetWriteDeadline(time.Now()) }()
	flood.Go(func() {
		for ctx.Err() == nil {
			c.open("/" + strings.Repeat("unknown", 50)) // refused with a long message
		}
	})
	waittest.Until(t, "reading to stop", func() (stopped bool) {
		f.eachConn(func(c *conn) { stopped = len(c.sock.unsent) >= maxUnsent && c.awaited&1 == 0 })
		return stopped
	})
}

func TestStalledHandshakesHoldUpNoOthers(t *testing.T) {
	f := start(t, setup{tls: mutualTLS()})
	for range 2 * f.handshakes.all {
		stalled := must(net.Dial("tcp", f.addr))
		defer stalled.Close()
		must(stalled.Write([]byte{22, 3, 1})) // the start of a record
	}
	ctx, cancel := context.WithTimeout(t.Context(), greetingTimeout/2)
	defer cancel()
	must(f.client().UnaryCall(ctx, asking(1)))
}

func TestIdleConnectionsAreSmall(t *testing.T) {
	const clients = 300
	f := start(t, setup{service: service{duplex: parkedEcho(func() {})}})
	defer f.checkMemory(clients * 10 << 10)() // the test's own end included
	for range clients {
		c := f.raw()
		c.open(duplexPath)
		c.open(duplexPath)
		c.call(unaryPath, asking(1000))
		c.awaitStatus()
	}
}
