package cores

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// niceness gives a thread a tenth of a core that another wants. Each collection
// waits for every thread, which beside busy processes takes a second at 19.
const niceness = 10

// idleLife is how long a lowered thread waits for more work. It cannot get its priority back without
// privileges, so it ends. If the process is killed, its last thread frees its memory and closes its sockets.
const idleLife = 100 * time.Millisecond

// A Bulk is a kind of work that comes in pieces, each of which keeps a processor busy for a while.
// Each kind has threads of its own, so that none waits behind another's long pieces.
type Bulk struct {
	mu      sync.Mutex
	pieces  []*piece // oldest first
	threads int
	idle    []chan struct{} // of those threads that wait for a piece
}

// The kinds of bulk work.
var (
	Scanning Bulk // pieces of lists and scans
	Hashing  Bulk // passwords
	Tending  Bulk // transfers, cleaning and scrubbing
)

// loweredThreads counts those of all kinds.
var loweredThreads atomic.Int32

type piece struct {
	work func()
	done chan struct{}
}

// Do does one piece. While requests queue, the kernel runs it only in the time that they leave, and a
// tenth of the rest. Otherwise it has the usual priority, so that busy neighbours do not starve it for nothing.
//
// The work may use files. It must not wait for the network or for other bulk work,
// nor hold a lock that a read of one key needs.
func (b *Bulk) Do(work func()) {
	if requestsWait() < QueueingWait || !fitting() {
		defer Borrow()()
		work()
		return
	}
	p := &piece{work, make(chan struct{})}
	b.add(p)
	<-p.done
}

func (b *Bulk) add(p *piece) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieces = append(b.pieces, p)
	if last := len(b.idle) - 1; last >= 0 {
		close(b.idle[last])
		b.idle = b.idle[:last]
	} else if b.threads < max(Most()/2, 1) {
		b.threads++
		go b.serve(nil)
	}
}

// next returns a piece, or nil if the thread is to end.
func (b *Bulk) next() *piece {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pieces) == 0 {
		wake := make(chan struct{})
		b.idle = append(b.idle, wake)
		b.mu.Unlock()
		select {
		case <-wake:
		case <-time.After(idleLife):
		}
		b.mu.Lock()
		b.idle = slices.DeleteFunc(b.idle, func(c chan struct{}) bool { return c == wake })
	}
	if len(b.pieces) == 0 {
		b.threads--
		return nil
	}
	p := b.pieces[0]
	b.pieces[0], b.pieces = nil, b.pieces[1:]
	return p
}

// serve closes locked, if there is one, once it has a thread. That ends with it, being locked.
func (b *Bulk) serve(locked chan<- struct{}) {
	if runtime.LockOSThread(); locked != nil {
		close(locked)
	}
	if unix.Gettid() == unix.Getpid() {
		// Tools show the first thread's priority as the process's. Hold it until another has been found.
		defer runtime.UnlockOSThread()
		found := make(chan struct{})
		go b.serve(found)
		<-found
		return
	}
	lowerThisThread()
	loweredThreads.Add(1)
	defer loweredThreads.Add(-1)
	for p := b.next(); p != nil; p = b.next() {
		before := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		boosts.lowered.take()
		p.work()
		close(p.done)
		boosts.lowered.giveBack()
		keepShare(cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - before)
	}
}

// lowerThisThread does nothing where that is forbidden. Bulk work then still keeps its share.
func lowerThisThread() {
	const priorityOfNiceZero = 20 // in what the system call returns
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), priorityOfNiceZero-priority+niceness)
	}
}

func cpuTime(clock int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(clock, &used) // Linux always has these clocks
	return time.Duration(used.Nano())
}
