package rpc

import (
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cores"
)

func TestASharedPassKeepsConnectionsApart(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4 * processorsPerShare))
	var stalled sync.Mutex // holds the poller up, so that its next pass is large
	f := start(t, setup{inline: func(call *Stream, _ []byte) bool {
		stalled.Lock()
		name := call.Metadata("name")
		stalled.Unlock()
		answerWith(call)(&testpb.SimpleResponse{Username: name}, nil)
		return true
	}})
	clients := make([]*rawClient, 5*leastShare)
	for i := range clients {
		clients[i] = f.raw()
		clients[i].sync()
	}
	stalled.Lock()
	for i, c := range clients {
		id := c.open(unaryPath, hpack.HeaderField{Name: "name", Value: strconv.Itoa(i)})
		_ = c.framer.WriteData(id, true, must(encode(asking(0))).bytes)
	}
	stalled.Unlock()
	for i, c := range clients {
		var reply testpb.SimpleResponse
		err := proto.Unmarshal(await[*http2.DataFrame](c, nil).Data()[prefixSize:], &reply)
		if err != nil || reply.Username != strconv.Itoa(i) {
			t.Fatalf("client %d got the reply for %q: %v", i, reply.Username, err)
		}
	}
}

func TestHeldRepliesLeaveWithTheFirstDelivery(t *testing.T) {
	const count = 3
	taken := make(chan *Stream, count)
	c := start(t, setup{inline: func(call *Stream, _ []byte) bool {
		taken <- call
		return true
	}}).raw()
	for range count {
		c.call(unaryPath, asking(0))
	}
	c.sync()
	var call *Stream
	for range count {
		call = <-taken
		call.Hold(&testpb.SimpleResponse{}, nil)
	}
	call.Deliver()
	for range count {
		if code := c.awaitStatus(); code != "0" {
			t.Errorf("got status %s", code)
		}
	}
}

func TestMiddlingRepliesShareANarrowWindowInOrder(t *testing.T) {
	const replies = 6
	c := start(t, setup{inline: func(call *Stream, _ []byte) bool {
		answerWith(call)(&testpb.SimpleResponse{Payload: &testpb.Payload{Body: make([]byte, nearlySent)}}, nil)
		return true
	}}).raw()
	for range replies {
		c.call(unaryPath, asking(0))
	}
	c.sync()
	_ = c.framer.WriteWindowUpdate(0, replies*nearlySent)
	var last uint32
	await(c, func(f http2.Frame) bool {
		if data, ok := f.(*http2.DataFrame); ok {
			if data.StreamID < last {
				t.Fatalf("stream %d was left unfinished for stream %d", data.StreamID, last)
			}
			last = data.StreamID
		}
		trailers, ok := f.(*http2.MetaHeadersFrame)
		return ok && trailers.StreamEnded() && trailers.StreamID == 2*replies-1
	})
}

// answerWith returns a function that answers an inline call at once.
func answerWith(call *Stream) func(proto.Message, error) {
	return func(reply proto.Message, err error) {
		call.Hold(reply, err)
		call.Deliver()
	}
}

func TestPoolsAreSizedForEveryProcessor(t *testing.T) {
	defer cores.UseAll()
	runtime.GOMAXPROCS(4 * processorsPerShare)
	cores.Use(2)
	f := start(t, setup{})
	if shares, slots := len(f.poller.crew.shares), len(f.handshakes.free); shares != 4 || slots != 2*processorsPerShare {
		t.Errorf("a server that starts on few processors has %d shares and %d slots for handshakes", shares, slots)
	}
}

func TestAReplyThatAwaitsItsWindowDoesNotWaitForALap(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorsPerShare)) // one share, so calls are taken in order
	var (
		taken   atomic.Int64
		place   = make(chan int64, 1)
		stopped = make(chan chan struct{})
	)
	f := start(t, setup{inline: func(call *Stream, _ []byte) bool {
		reply := &testpb.SimpleResponse{}
		switch n := taken.Add(1); call.Metadata("role") {
		case "stop":
			resume := make(chan struct{})
			stopped <- resume
			<-resume
		case "large":
			reply.Payload = &testpb.Payload{Body: make([]byte, nearlySent)}
		case "with the window":
			place <- n
		}
		answerWith(call)(reply, nil)
		return true
	}})
	call := func(c *rawClient, role string) {
		_ = c.framer.WriteData(c.open(unaryPath, hpack.HeaderField{Name: "role", Value: role}), true, must(encode(asking(0))).bytes)
	}
	clients := make([]*rawClient, 3*mostShare)
	for i := range clients {
		clients[i] = f.raw()
		clients[i].sync()
	}
	narrow := clients[1]
	call(clients[0], "stop")
	resume := <-stopped
	call(narrow, "large")
	call(narrow, "large")
	call(clients[2], "stop")
	for _, c := range clients[3:] {
		call(c, "crowd")
	}
	close(resume)
	resume = <-stopped // in a full pass, which has left half of a reply unsent
	_ = narrow.framer.WriteWindowUpdate(0, nearlySent)
	call(narrow, "with the window")
	close(resume)
	if n := <-place; n > 2*mostShare {
		t.Errorf("the window was opened after %d calls, though a pass takes %d", n, mostShare)
	}
}
