package rpc

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// These tests have one processor and a clock that moves only when they sleep.
// So another goroutine that is ready runs only if the code under test gives way.
func onOneProcessor(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

// A stepper is work in steps that each take some time and make a bystander ready.
type stepper struct {
	each          time.Duration
	steps, yields int
	stood         *atomic.Bool // the last step's bystander has run
}

func (s *stepper) step() {
	if s.steps++; s.stood != nil && s.stood.Load() {
		s.yields++
	}
	time.Sleep(s.each)
	stood := new(atomic.Bool)
	s.stood = stood
	go stood.Store(true)
}

// expectYields allows for the scheduler, which now and then resumes a goroutine
// that has yielded before any other, or preempts one that has not.
func (s *stepper) expectYields(t *testing.T, want int) {
	t.Helper()
	if s.yields < want*3/4 || s.yields > want*5/4 {
		t.Errorf("gave way %d times in %d steps of %v, want about %d", s.yields, s.steps, s.each, want)
	}
}

// slowFD takes one step to find that it has no input.
type slowFD struct {
	memoryFD
	*stepper
}

func (f *slowFD) receive([]byte) (int, error) {
	f.step()
	return 0, nil
}

// attach gives the server a connection that no poller reads.
func (f *fixture) attach(fd descriptor) (c *conn, detach func()) {
	f.conns.used.Add(1)
	c = newConn(f.Server, fd, &net.TCPAddr{}, &net.TCPAddr{})
	return c, func() {
		c.mu.Lock()
		defer c.unlock()
		c.close()
	}
}

func TestALongPassGivesWayAfterEachStretch(t *testing.T) {
	const stretches, visitsEach = 100, 4
	f, work := newFixture(t, setup{}), &stepper{each: longestStretch/visitsEach + 1}
	c, detach := f.attach(&slowFD{memoryFD{perSend: writeSize}, work})
	defer detach()
	onOneProcessor(t, func(*testing.T) {
		p := &poller{conns: map[int]*conn{0: c}, crew: newCrew(nil, 1)}
		p.serve(make([]unix.EpollEvent, stretches*visitsEach), pass{})
	})
	work.expectYields(t, stretches)
}

// crowdedListener always has another client waiting, until it has had so many.
type crowdedListener struct {
	net.Listener
	*stepper
	clients int
}

func (l crowdedListener) Accept() (net.Conn, error) {
	if l.steps == l.clients {
		return nil, net.ErrClosed
	}
	l.step()
	accepted, _ := net.Pipe()
	return accepted, nil
}

func (crowdedListener) Close() error { return nil }

func TestAcceptingACrowdGivesWay(t *testing.T) {
	const clients = 200
	f, work := newFixture(t, setup{Options: Options{MaxConns: 1}}), &stepper{each: time.Millisecond}
	onOneProcessor(t, func(t *testing.T) {
		s := &Server{opts: f.opts, metrics: f.metrics, draining: t.Context()} // the fixture's own belongs to the real clock
		s.conns.used.Add(1)                                                   // so that it has no room, and greets nobody
		_ = s.Serve(Listener{Listener: crowdedListener{stepper: work, clients: clients}})
	})
	work.expectYields(t, clients)
}
