package client

import (
	"container/list"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/memory"
)

const (
	// longestWait bounds how late the loop notices the end of its context.
	longestWait = 20 * time.Millisecond
	// A busy loop naps for a fixed time, and is not woken by each reply. Waking a
	// core costs more than a request, on both sides. With the kernel's timer
	// slack this adds about 0.25 ms to a latency.
	nap       = 200 * time.Microsecond
	busyUnder = time.Millisecond
	// readBytes is the size of the one read buffer that all connections share.
	readBytes = 128 << 10
)

// Loop is one thread's sockets and timers.
type Loop struct {
	// OnLap, if set before Run, hears of each batch of replies to calls, or of other input. It lay
	// unread for up to that long, and its latency includes the wait.
	OnLap func(replies bool, began, ended time.Time)
	// OnTimers, likewise, hears when the first timer of each batch was due.
	OnTimers func(due, now time.Time)

	epoll, wakeup int
	conns         []*leanConn // by descriptor
	open          int         // how many of those are not nil
	unflushed     []*leanConn
	calls         list.List // of *leanStream, in order of deadline
	timers        timers
	pings         timers // which are never put off
	born          time.Time
	ticks         map[int64][]func() // see Soon
	backlog       backlog
	events        []unix.EpollEvent
	ready         [lines][]visit
	woken         bool
	behind        bool          // more was due than the last turn could send
	late          time.Duration // and how long the oldest of that has been
	fields        fieldSet
	callFields    map[callKind]*callFields
	knownBlocks   map[string]headerBlock // see standsAlone
	tlsConfigs    map[tlsTarget]*tls.Config
	hellos        map[*tls.Config][]*leanConn // see Dialer.Prepare
	readBuffer    []byte
	lent          []lentReply
	decoder       decoder
	spareOutput   [][]byte // empty buffers; the last was used most recently
	scratch       []byte

	mu     sync.Mutex
	posted []func()
	closed bool
}

// NewLoop makes a loop. Run must be called, as it is what frees the loop.
func NewLoop() (*Loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	l := &Loop{
		epoll: epoll, knownBlocks: map[string]headerBlock{}, fields: fieldSet{}, callFields: map[callKind]*callFields{}, tlsConfigs: map[tlsTarget]*tls.Config{},
		readBuffer: make([]byte, readBytes), events: make([]unix.EpollEvent, pollBatch),
		hellos: map[*tls.Config][]*leanConn{}, born: time.Now(), ticks: map[int64][]func(){},
	}
	if l.wakeup, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	if err := l.poll(unix.EPOLL_CTL_ADD, l.wakeup, unix.EPOLLIN); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// Post runs a function on the loop, and reports false if the loop has ended.
func (l *Loop) Post(run func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	if len(l.posted) == 0 {
		_, _ = unix.Write(l.wakeup, binary.NativeEndian.AppendUint64(nil, 1)) // cannot overflow: every wake-up resets it
	}
	l.posted = append(l.posted, run)
	return true
}

// Run serves the loop until the context ends, then closes its lean
// connections. It calls pace on every turn; pace sends what is due and says
// how long it has until more is, which is negative if it has left some for the next turn.
func (l *Loop) Run(ctx context.Context, pace func(now time.Time) time.Duration) {
	defer l.close()
	for polled := time.Now(); ctx.Err() == nil; {
		now, before := time.Now(), l.calls.Len()
		l.runTimers(now)
		wait := min(pace(now), longestWait)
		l.behind, l.late = wait <= 0, max(-wait, 0)
		l.flush()
		wait = l.untilTimer(now, wait)
		begun := l.calls.Len() - before
		if len(l.ready[awaited])+len(l.ready[unasked])+len(l.backlog.work) == 0 && wait > 0 {
			l.sleep(wait)
			polled = time.Now()
		}
		l.gather(polled)
		polled = time.Now()
		if l.woken {
			l.runPosted()
		}
		l.serve(awaited, begun) // or a loop that is behind would begin calls faster than it ends them
		l.serveRest()
	}
}

// pollNow fills in events without waiting, and so without telling Go's scheduler.
func (l *Loop) pollNow() int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events[0])), uintptr(len(l.events)), 0, 0, 0)
	if errno != 0 { // with valid arguments it can only be interrupted
		return 0
	}
	return int(count)
}

// sleep uses ppoll because epoll_wait counts only whole milliseconds.
func (l *Loop) sleep(wait time.Duration) {
	if wait < busyUnder {
		timeout := unix.NsecToTimespec(nap.Nanoseconds())
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
		return
	}
	timeout := unix.NsecToTimespec(wait.Nanoseconds())
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(l.epoll), Events: unix.POLLIN}}, &timeout, nil)
}

func (l *Loop) runPosted() {
	l.mu.Lock()
	_, _ = unix.Read(l.wakeup, make([]byte, 8))
	posted := l.posted
	l.posted, l.woken = nil, false
	l.mu.Unlock()
	for _, run := range posted {
		run()
	}
}

func (l *Loop) flush() {
	for i := 0; i < len(l.unflushed); i++ { // a failed write runs callbacks, which may add to the list
		if i+2 < len(l.unflushed) {
			prefetch(l.unflushed[i+1], l.unflushed[i+2])
		}
		l.unflushed[i].flush()
	}
	l.unflushed = l.unflushed[:0]
}

// prefetch fetches the state of the next two connections while the loop works on one.
// With thousands of them none is in the cache, and waiting for memory is much of the loop's time.
func prefetch(next, afterNext *leanConn) {
	memory.PrefetchWhole(afterNext)
	if next.socket.tls != nil {
		memory.PrefetchWhole(next.socket.tls)
	}
}

func (l *Loop) add(conn *leanConn) {
	if missing := conn.socket.fd + 1 - len(l.conns); missing > 0 {
		l.conns = append(l.conns, make([]*leanConn, missing)...)
	}
	l.conns[conn.socket.fd] = conn
	l.open++
}

func (l *Loop) remove(conn *leanConn) {
	l.conns[conn.socket.fd] = nil
	l.open--
	_ = l.poll(unix.EPOLL_CTL_DEL, conn.socket.fd, 0) // closing is not enough while a forked child shares the socket
}

func (l *Loop) poll(operation, fd int, events uint32) error {
	return unix.EpollCtl(l.epoll, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func (l *Loop) close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.runPosted()
	for _, conn := range l.conns {
		if conn != nil {
			conn.socket.close()
		}
	}
	for _, prepared := range l.hellos {
		for _, conn := range prepared {
			conn.handshake.stop()
		}
	}
	_ = unix.Close(l.wakeup)
	_ = unix.Close(l.epoll)
}
