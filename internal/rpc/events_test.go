package rpc

import (
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc/uplink"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// sendsEvents starts a message, and passes its stream to send. The client must give it no window.
func sendsEvents(send func(*Stream, []byte) error, events []byte) service {
	return service{duplex: func(stream duplexStream) error {
		call := StreamOf(stream.Context())
		call.Offer()
		if err := call.BeginMessage(len(events), nil); err != nil {
			return err
		}
		return send(call, events)
	}}
}

// prefixWindow lets only the start of a message through.
var prefixWindow = http2.Setting{ID: http2.SettingInitialWindowSize, Val: prefixSize}

func (f *fixture) awaitUnsent(streams, bytes int) {
	waittest.Until(f.t, "the events to be queued", func() bool {
		queued := 0
		f.eachConn(func(c *conn) {
			for s := range c.streams.all {
				if len(s.unsent) == bytes {
					queued++
				}
			}
		})
		return queued == streams
	})
}

// Promises: watch-8.
func TestAnEventThatManyStreamsShareIsNotChargedToEach(t *testing.T) {
	const clients = 20
	pool, event := memory.NewPool(bystandersPool), make([]byte, writeSize)
	f := start(t, setup{Options: Options{Memory: pool}, service: sendsEvents((*Stream).SendSharedPart, event)})
	for range clients {
		f.raw(prefixWindow).open(duplexPath)
	}
	f.awaitUnsent(clients, len(event))
	if used := pool.Used(); used == 0 || used >= int64(len(event)) {
		t.Errorf("the streams hold %d bytes", used)
	}
}

// Promises: lease-4.
func TestQueuedEventsCostTheirConnectionNoCall(t *testing.T) {
	pool, events := memory.NewPool(bystandersPool), make([]byte, writeSize)
	f := start(t, setup{Options: Options{Memory: pool}, service: sendsEvents((*Stream).SendPart, events)})
	client := f.raw(prefixWindow)
	client.open(duplexPath)
	f.awaitUnsent(1, len(events))

	// The pool is spent only while the call arrives, or a sweep would take the client for stalled.
	others := pool.NewAccount()
	others.Add(bystandersPool)
	id := client.call(unaryPath, asking(0))
	reply := await(client, func(f http2.Frame) bool { return f.Header().StreamID == id })
	others.Add(-bystandersPool)
	if reply.Header().Type != http2.FrameHeaders {
		t.Errorf("the call got %v", reply)
	}
}

// A heldConn has nothing acknowledged until it is released.
type heldConn struct{ released chan struct{} }

func (c *heldConn) Acknowledged() int64 {
	<-c.released
	return 1
}

func (*heldConn) Path() (time.Duration, bool)     { return 0, true }
func (*heldConn) TakeTurn()                       {}
func (*heldConn) Probe() (_ uplink.Write, _ bool) { return }

// Promises: read-8.
func TestCopiesThatWouldWaitForTheLinkShrinkAsThePoolFills(t *testing.T) {
	pool := memory.NewPool(memory.ClientBytes)
	f := start(t, setup{Options: Options{Memory: pool}})
	c, others := &conn{server: f.Server, usesLink: true}, pool.NewAccount()
	expect := func(when string, want int) {
		if got := c.copyRoom(); got != want {
			t.Errorf("%s, a copy may have %d bytes, want %d", when, got, want)
		}
	}
	others.Add(memory.ClientBytes / 4)
	expect("with a free link", writeSize)

	released := make(chan struct{})
	for admitted := true; admitted; {
		held := &heldConn{released}
		admitted = f.links.large.LaneAt(0).Admit(uplink.Write{Conn: held, Bytes: writeSize}, held)
	}
	expect("with a line, and much memory in use", leastCopy)
	others.Add(-memory.ClientBytes / 4)
	expect("with a line, and none in use", writeSize)
	close(released)
	waittest.Until(t, "the line to end", func() bool { return !f.links.large.HasLine() })
}
