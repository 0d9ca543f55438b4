package rpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking a thread costs more than serving a small call. So while requests
// arrive from many clients, a poller stops listening and collects them once
// per pacePeriod instead. A client that sends call after call would lose
// throughput to that delay, so it turns pacing off.
const (
	pacePeriod = time.Millisecond
	// paceRest is how long pacing stays off after an eager client's request.
	paceRest = 10 * time.Millisecond
	// A client is eager after eagerStreak requests, each within eagerGap of other traffic.
	// The gap allows for a client that takes several servers in turn, and the
	// streak is too long to happen by chance.
	eagerGap    = 30 * time.Millisecond
	eagerStreak = 8
)

// poller reads from its share of the connections, on one goroutine.
type poller struct {
	// sockets is a level-triggered epoll set of the connections. The runtime
	// does not watch it directly, but through gate, a set that holds only
	// sockets: that way it can be muted.
	sockets int
	gateFD  int
	gate    *os.File
	waiter  syscall.RawConn
	muted   bool
	events  [256]unix.EpollEvent
	parser  parser

	mu    sync.Mutex
	conns map[int]*conn
}

func newPoller() (*poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(sockets)
		return nil, err
	}
	p := &poller{sockets: sockets, gateFD: gate, conns: map[int]*conn{}}
	p.parser.init()
	err = errors.Join(unix.SetNonblock(gate, true), epollControl(gate, unix.EPOLL_CTL_ADD, sockets, unix.EPOLLIN))
	p.gate = os.NewFile(uintptr(gate), "epoll")
	if err == nil {
		p.waiter, err = p.gate.SyscallConn()
	}
	if err == nil {
		err = p.gate.SetReadDeadline(time.Time{}) // fails if the runtime could not poll it
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func epollControl(set, op, fd int, events uint32) error {
	return unix.EpollCtl(set, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func (p *poller) run(ctx context.Context) {
	var lastPass time.Time
	var n int
	collect := func(uintptr) bool { n = p.collect(); return n > 0 }
	for ctx.Err() == nil {
		if !p.muted || !collect(0) {
			p.mute(false)
			if p.waiter.Read(collect) != nil {
				return // interrupted
			}
		}
		now := time.Now()
		p.serve(p.events[:n], now)
		busy := now.Sub(lastPass) < 2*pacePeriod
		lastPass = now
		switch {
		case n == len(p.events):
			runtime.Gosched() // more is waiting, but let the handlers keep up
		case busy && now.Sub(p.parser.lastEager) > paceRest:
			p.mute(true)
			time.Sleep(pacePeriod - time.Since(now))
		default:
			p.mute(false)
		}
	}
}

// collect fills p.events with the sockets that are ready now.
func (p *poller) collect() int {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno == 0 {
			return int(n)
		}
		if errno != unix.EINTR {
			panic(fmt.Sprintf("rpc: epoll_pwait on the poller's own set: %v", errno))
		}
	}
}

func (p *poller) serve(events []unix.EpollEvent, now time.Time) {
	p.parser.now = now
	for _, event := range events {
		p.mu.Lock()
		c := p.conns[int(event.Fd)]
		p.mu.Unlock()
		// An event may outlive its connection and reach the next one with that
		// descriptor, which then finds nothing to read.
		if c != nil {
			c.takeTurn()
		}
	}
}

func (p *poller) mute(muted bool) {
	if p.muted == muted {
		return
	}
	p.muted = muted
	events := uint32(unix.EPOLLIN)
	if muted {
		events = 0
	}
	if err := epollControl(p.gateFD, unix.EPOLL_CTL_MOD, p.sockets, events); err != nil {
		panic(fmt.Sprintf("rpc: epoll_ctl on the poller's own set: %v", err))
	}
}

func (p *poller) add(fd int, c *conn) error {
	p.mu.Lock()
	p.conns[fd] = c
	p.mu.Unlock()
	return epollControl(p.sockets, unix.EPOLL_CTL_ADD, fd, c.awaited)
}

func (p *poller) remove(fd int) {
	// Closing alone would not do it while a forked child shares the socket.
	_ = epollControl(p.sockets, unix.EPOLL_CTL_DEL, fd, 0) // fails only if add did
	p.mu.Lock()
	delete(p.conns, fd)
	p.mu.Unlock()
}

func (p *poller) snapshot() []*conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.AppendSeq(make([]*conn, 0, len(p.conns)), maps.Values(p.conns))
}

// interrupt ends run's wait. newPoller has checked that deadlines work.
func (p *poller) interrupt() { _ = p.gate.SetReadDeadline(time.Unix(1, 0)) }

func (p *poller) close() {
	p.gate.Close()
	unix.Close(p.sockets)
}
