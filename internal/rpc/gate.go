package rpc

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// gate is where the poller waits. It is an epoll set that the runtime watches,
// holding the poller's sockets and an alarm. The sockets can be muted, which
// the runtime offers no way to do.
//
// The alarm stands in for time.Sleep, which is up to a millisecond late in an
// idle process, and later still during a collection: processors that are marking
// for want of work look at the network, but not at timers.
type gate struct {
	set, sockets, alarm int
	// favoured is a second set, of sockets whose next input should not wait for its turn.
	favoured int
	file     *os.File // owns set
	waiter   syscall.RawConn
	muted    bool
}

func newGate() (g *gate, err error) {
	g = &gate{}
	var errs [4]error
	g.set, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	g.sockets, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	g.alarm, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	g.favoured, errs[3] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	// A descriptor that could not be made is -1, on which all of this fails harmlessly.
	err = errors.Join(errors.Join(errs[:]...), unix.SetNonblock(g.set, true),
		epollControl(g.set, unix.EPOLL_CTL_ADD, g.sockets, unix.EPOLLIN),
		epollControl(g.set, unix.EPOLL_CTL_ADD, g.alarm, unix.EPOLLIN))
	g.file = os.NewFile(uintptr(g.set), "epoll")
	if err == nil {
		g.waiter, err = g.file.SyscallConn()
	}
	if err == nil {
		err = g.file.SetReadDeadline(time.Time{}) // fails if the runtime could not watch it
	}
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func epollControl(set, op, fd int, events uint32) error {
	return unix.EpollCtl(set, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// await calls ready, and again after each wake-up, until it returns true. It
// returns false if interrupted.
func (g *gate) await(ready func(uintptr) bool) bool { return g.waiter.Read(ready) == nil }

// muteFor stops the sockets from causing wake-ups, and causes one after d.
func (g *gate) muteFor(d time.Duration) {
	if !g.muted {
		g.muted = true
		mustSucceed(epollControl(g.set, unix.EPOLL_CTL_MOD, g.sockets, 0))
	}
	g.setAlarm(max(d, 1))
}

// collectOrListen collects the ready sockets. If there are none, the next input causes a wake-up.
func (g *gate) collectOrListen(events []unix.EpollEvent) int {
	if n := collect(g.sockets, events); n > 0 || !g.muted {
		return n
	}
	g.unmute()
	return collect(g.sockets, events)
}

// unmute lets later input cause wake-ups. The caller must collect before it waits: Linux
// gives no wake-up for earlier input if the sockets' set is still on the outer one's ready list.
func (g *gate) unmute() {
	if g.muted {
		g.muted = false
		g.setAlarm(0)
		mustSucceed(epollControl(g.set, unix.EPOLL_CTL_MOD, g.sockets, unix.EPOLLIN))
	}
}

// setAlarm also clears an alarm that has rung. Zero sets none.
func (g *gate) setAlarm(d time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(g.alarm), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	mustSucceed(failure(errno))
}

// favour has collect report a socket once from the favoured set, when it next has input.
func (g *gate) favour(fd int) {
	const once = unix.EPOLLIN | unix.EPOLLONESHOT
	if epollControl(g.favoured, unix.EPOLL_CTL_MOD, fd, once) != nil {
		_ = epollControl(g.favoured, unix.EPOLL_CTL_ADD, fd, once) // on failure it waits for its turn
	}
}

// collect fills events with the sockets of a set that are ready now, and counts them.
func collect(set int, events []unix.EpollEvent) int {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == 0 {
			return int(n)
		}
		mustSucceed(failure(errno))
	}
}

// mustSucceed is for calls on the gate's own descriptors, which only a bug can fail.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("rpc: a poller's own descriptor failed: %v", err))
	}
}

// interrupt ends every wait. newGate has checked that deadlines work.
func (g *gate) interrupt() { _ = g.file.SetReadDeadline(time.Unix(1, 0)) }

func (g *gate) close() {
	g.file.Close()
	unix.Close(g.sockets)
	unix.Close(g.alarm)
	unix.Close(g.favoured)
}
