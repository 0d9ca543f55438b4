package rpc

import (
	"bytes"
	"testing"
	"time"

	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestALatePassRefusesAllButEachConnectionsSparedCalls(t *testing.T) {
	const answered, refused = "0", "8"
	for _, c := range []struct {
		terms  admit.Terms
		inline bool
		want   []string
	}{
		{admit.Terms{Wait: admit.Wait{Age: admit.SocketLimit}}, true, []string{answered, answered}},
		{admit.Terms{Wait: admit.Wait{Age: admit.SocketLimit}}, false, []string{answered, answered}},
		{admit.Terms{Wait: admit.Wait{Late: true}}, true, []string{refused, refused}},
		{admit.Terms{Wait: admit.Wait{Late: true}}, false, []string{refused, refused}},
		{admit.Terms{Wait: admit.Wait{Late: true}, Spared: 1}, true, []string{answered, refused}},
	} {
		f := start(t, setup{inline: func(call *Stream, _ []byte) bool {
			if c.inline {
				answerWith(call)(&testpb.SimpleResponse{}, nil)
			}
			return c.inline
		}})
		p := parser{pass: pass{terms: c.terms}}
		p.init()
		for range 2 { // connections in the pass
			var input bytes.Buffer
			fd := &memoryFD{perRead: readSize, perSend: writeSize}
			client := newRawClient(t, &input, &fd.output)
			for range c.want {
				client.call(unaryPath, asking(0))
			}
			fd.input = input.Bytes()
			conn, detach := f.attach(fd)
			conn.visit(&p)
			waittest.Until(t, "the replies have left", func() bool {
				conn.mu.Lock()
				defer conn.unlock()
				return conn.streams.count == 0 && conn.out == nil
			})
			detach()
			for i, want := range c.want {
				if got := client.awaitStatus(); got != want || !f.idle() {
					t.Errorf("%+v: call %d got status %s, and the server is idle: %t", c, i, got, f.idle())
				}
			}
		}
	}
}

func TestAFloodLeavesOtherConnectionsRoomForCalls(t *testing.T) {
	const limit = 4 * fewCalls
	taken := make(chan *Stream, 2*limit)
	f := start(t, setup{Options: Options{MaxCalls: limit}, inline: func(call *Stream, _ []byte) bool {
		taken <- call
		return true
	}})
	flood, bystander := f.raw(), f.raw()
	for range limit {
		flood.call(unaryPath, asking(0))
	}
	flood.sync()
	bystander.call(unaryPath, asking(0))
	bystander.sync()
	for len(taken) > 0 {
		answerWith(<-taken)(&testpb.SimpleResponse{}, nil)
	}
	if code := bystander.awaitStatus(); code != "0" {
		t.Errorf("got status %s", code)
	}
}

// An idler never tells its queue that it has begun.
type idler struct{}

func (idler) Run()    {}
func (idler) Refuse() {}

// A blocker stops a queue when it is refused.
type blocker struct {
	idler
	reached chan struct{}
	release <-chan struct{}
}

func (b *blocker) Refuse() {
	close(b.reached)
	<-b.release
}

// block stops a method's queue until release is closed.
func block(m *method, release <-chan struct{}) {
	for !m.queue.Crowded() {
		m.queue.Join(admit.Arrival{Task: idler{}, Class: admit.Renewal})
	}
	b := &blocker{reached: make(chan struct{}), release: release}
	m.queue.Join(admit.Arrival{Task: b}) // which has waited since the zero time
	<-b.reached
}

func TestKeyReadsAndRenewalsPassAQueueThatStands(t *testing.T) {
	f := start(t, setup{prepare: func(s *Server) {
		s.KeyReads(unaryPath, func([]byte) bool { return true })
		s.Renewals(duplexPath)
		block(s.methods[unaryPath], t.Context().Done())
		block(s.methods[duplexPath], t.Context().Done())
	}})
	c := f.raw()
	for _, path := range []string{unaryPath, duplexPath} {
		c.call(path, &testpb.Empty{})
		if got := c.awaitStatus(); got != "0" {
			t.Errorf("%s ended with status %s", path, got)
		}
	}
}

func TestALongWaitInAQueueRefusesCallsAndNoStream(t *testing.T) {
	const ownWayPath = testpb.TestService_EmptyCall_FullMethodName
	f := start(t, setup{prepare: func(s *Server) { s.RefuseWith(ownWayPath, errOverloaded) }})
	release, clients := make(chan struct{}), map[*rawClient]string{}
	for path, want := range map[string]string{unaryPath: "8", ownWayPath: "14", duplexPath: "0"} {
		block(f.methods[path], release)
		c := f.raw()
		c.call(path, &testpb.Empty{})
		c.sync()
		clients[c] = want
	}
	for began := time.Now(); !admit.Call.Refuses(admit.Wait{Age: time.Since(began)}); {
		time.Sleep(10 * time.Millisecond)
	}
	close(release)
	for c, want := range clients {
		if got := c.awaitStatus(); got != want {
			t.Errorf("a call ended with status %s, want %s", got, want)
		}
	}
}

func TestTheLatestHandshakeGetsTheNextSlot(t *testing.T) {
	h := newHandshakeSlots()
	slot := h.take()
	for len(h.free) > 0 {
		h.take()
	}
	stale, fresh := h.ask(), h.ask()
	if h.give(slot); len(stale) != 0 || len(fresh) != 1 {
		t.Fatalf("the first to ask got %d slots, and the last %d", len(stale), len(fresh))
	}
	if h.give(<-fresh); len(stale) != 1 || len(h.free) != 0 {
		t.Errorf("the first to ask then got %d slots, with %d free", len(stale), len(h.free))
	}
}
