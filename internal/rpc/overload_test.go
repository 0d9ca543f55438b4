package rpc

import (
	"bytes"
	"net"
	"testing"
	"time"

	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestReadsOfOneKeyAreRefusedLast(t *testing.T) {
	const answered, refused = "0", "8"
	for _, c := range []struct {
		age             time.Duration
		inline, keyRead bool
		want            string
	}{
		{250 * time.Millisecond, true, false, answered}, {250 * time.Millisecond, false, true, answered},
		{250 * time.Millisecond, false, false, refused}, {300 * time.Millisecond, true, false, refused},
	} {
		f := start(t, setup{inline: func(call *Stream, _ []byte) bool {
			if c.inline {
				answerWith(call)(&testpb.SimpleResponse{}, nil)
			}
			return c.inline
		}, prepare: func(s *Server) { s.KeyReads(unaryPath, func([]byte) bool { return c.keyRead }) }})
		var input bytes.Buffer
		fd := &memoryFD{perRead: readSize, perSend: writeSize}
		client := newRawClient(t, &input, &fd.output)
		client.call(unaryPath, asking(0))
		fd.input = input.Bytes()
		p := parser{pass: pass{wait: admit.Wait{Age: c.age, Lasting: true}}}
		p.init()
		f.conns.used.Add(1)
		conn := newConn(f.Server, fd, &net.TCPAddr{}, &net.TCPAddr{})
		conn.takeTurn(&p)
		waittest.Until(t, "the reply has left", func() bool {
			conn.mu.Lock()
			defer conn.unlock()
			return conn.streams.count == 0 && conn.out == nil
		})
		conn.mu.Lock()
		conn.close()
		conn.unlock()
		if got := client.awaitStatus(); got != c.want || !f.idle() {
			t.Errorf("%+v: got status %s, and the server is idle: %t", c, got, f.idle())
		}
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
