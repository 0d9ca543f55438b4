package rpc

import (
	"bytes"
	"net"
	"testing"
	"time"

	testpb "google.golang.org/grpc/interop/grpc_testing"
)

func TestOnlyLastingOverloadIsRefused(t *testing.T) {
	var l lapTimer
	now := time.Now()
	// lap makes ten passes, and counts those that refuse.
	lap := func(length time.Duration) (refusing int) {
		for range 10 {
			if l.beginPass(now) != refuseNone {
				refusing++
			}
			now = now.Add(length / 10)
			l.endPass(now, 100, 1000, true)
		}
		return refusing
	}
	const ms = time.Millisecond
	for i, step := range []struct {
		length     time.Duration
		laps, want int // of the last
	}{
		{time.Minute, 1, 0}, {900 * ms, 1, 0}, {10 * ms, 1, 0}, // a pause, and its backlog
		{200 * ms, 10, 0},                                    // busy
		{500 * ms, 2, 0}, {500 * ms, 1, 5}, {500 * ms, 1, 8}, // overloaded, and more is refused
		{500 * ms, 1, 9}, {120 * ms, 1, 9}, {120 * ms, 3, 5}, // until laps are short
		{120 * ms, 30, 0}, {200 * ms, 10, 0}, // only busy again
	} {
		var got int
		for range step.laps {
			got = lap(step.length)
		}
		if got != step.want {
			t.Errorf("step %d, laps of %v: %d passes refused, want %d", i, step.length, got, step.want)
		}
	}
}

func TestInlineCallsAreRefusedLast(t *testing.T) {
	l := lapTimer{slow: slowLaps}
	began := time.Now()
	l.beginPass(began)
	if early, late := l.beginPass(began.Add(hopelessLap)), l.beginPass(began.Add(2*hopelessLap)); early != refuseCostly || late != refuseAll {
		t.Errorf("a slow lap refuses %d and then %d", early, late)
	}
	const answered, refused = "0", "8"
	for _, c := range []struct {
		refusing refusal
		inline   bool
		want     string
	}{{refuseCostly, true, answered}, {refuseCostly, false, refused}, {refuseAll, true, refused}} {
		f := start(t, setup{inline: func(call *Stream, _ []byte) bool {
			if c.inline {
				answerWith(call)(&testpb.SimpleResponse{}, nil)
			}
			return c.inline
		}})
		var input bytes.Buffer
		fd := &memoryFD{perRead: readSize, perSend: writeSize}
		client := newRawClient(t, &input, &fd.output)
		client.call(unaryPath, asking(0))
		fd.input = input.Bytes()
		p := parser{pass: pass{refusing: c.refusing}}
		p.init()
		f.conns.used.Add(1)
		conn := newConn(f.Server, fd, &net.TCPAddr{}, &net.TCPAddr{})
		conn.takeTurn(&p)
		conn.mu.Lock()
		conn.close()
		conn.unlock()
		if got := client.awaitStatus(); got != c.want || !f.idle() {
			t.Errorf("%+v: got status %s, and the server is idle: %t", c, got, f.idle())
		}
	}
}

func TestABurstIsOneQueueAndLastingOverloadIsMany(t *testing.T) {
	var l lapTimer
	began := time.Now()
	now := began
	lap := func(length time.Duration) {
		l.beginPass(now)
		now = now.Add(length)
		l.endPass(now, 1, 1, false)
	}
	expect := func(when string, want time.Time) {
		t.Helper()
		if got := l.queueingSince(now); !got.Equal(want) {
			t.Errorf("%s: queueing since %v, want %v", when, got, want)
		}
	}
	lap(2 * briskLap)
	lap(2 * briskLap)
	expect("in a burst", began)
	lap(burstTime)
	expect("between the laps of lasting overload", time.Time{})
	l.beginPass(now)
	expect("in one of them", now)
	lap(briskLap)
	began = now
	lap(2 * briskLap)
	expect("in the next burst", began)
	l.beginPass(now)
	l.endPass(now, 1, 2, true)
	l.idle()
	expect("when a full pass has left nothing", time.Time{})
}

// crowdOut fills a method's line until the test ends.
func crowdOut(t *testing.T, m *method) {
	blocked := &blocker{reached: make(chan struct{}), release: t.Context().Done()}
	for !m.line.Crowded() {
		m.line.Skip(idler{})
	}
	m.line.Join(blocked)
	<-blocked.reached
}

// An idler never tells its line that it has begun.
type idler struct{}

func (idler) Run()         {}
func (idler) GiveUp() bool { return false }

// A blocker stops a line that has no patience.
type blocker struct {
	idler
	reached chan struct{}
	release <-chan struct{}
}

func (b *blocker) GiveUp() bool {
	close(b.reached)
	<-b.release
	return true
}

func TestUrgentAndVitalCallsPassALineThatStands(t *testing.T) {
	f := start(t, setup{prepare: func(s *Server) {
		s.Urgent(unaryPath, func([]byte) bool { return true })
		s.Vital(duplexPath)
		for _, path := range []string{unaryPath, duplexPath} {
			s.methods[path].line = s.workers.NewLine(0)
			crowdOut(t, s.methods[path])
		}
	}})
	c := f.raw()
	for _, path := range []string{unaryPath, duplexPath} {
		c.call(path, &testpb.Empty{})
		if got := c.awaitStatus(); got != "0" {
			t.Errorf("%s ended with status %s", path, got)
		}
	}
}

func TestALineThatIsOutOfPatienceRefusesCallsAndNoStream(t *testing.T) {
	const ownWayPath = testpb.TestService_EmptyCall_FullMethodName
	c := start(t, setup{prepare: func(s *Server) {
		s.RefuseWith(ownWayPath, errOverloaded)
		for _, m := range s.methods {
			for m.line = s.workers.NewLine(0); !m.line.Crowded(); {
				m.line.Skip(idler{})
			}
		}
	}}).raw()
	for path, want := range map[string]string{unaryPath: "8", ownWayPath: "14", duplexPath: "0"} {
		c.call(path, &testpb.Empty{})
		if got := c.awaitStatus(); got != want {
			t.Errorf("%s ended with status %s, want %s", path, got, want)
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
