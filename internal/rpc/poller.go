package rpc

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/workers"
)

// Waking a thread costs more than serving a small call. So while requests
// arrive from many clients, the poller stops listening and collects them once
// per [cores.Linger] instead. A client that sends call after call would lose
// throughput to that delay, so it turns pacing off.
const (
	// paceRest is how long pacing stays off after an eager client's request.
	paceRest = 10 * time.Millisecond
	// A client is eager after eagerStreak requests, each within eagerGap of other traffic.
	// The gap allows for a client that takes several servers in turn, and the
	// streak is too long to happen by chance.
	eagerGap    = 30 * time.Millisecond
	eagerStreak = 8
)

const (
	// A pass has as many sockets as are likely to take passTime, and at most mostVisits.
	passTime   = time.Millisecond
	mostVisits = 64
	// It ends early once it has found mostCalls, so that the first pass of a flood is not the whole flood.
	mostCalls = 512
	// Between passes the handlers get to run, or they would run out of time behind the
	// calls that are being taken. While calls are refused they get one every refusingStretch.
	refusingStretch = 5 * time.Millisecond
	// A long queue gets more readers: one for each pass that it holds, and each processorsPerReader processors.
	processorsPerReader = 2
	maxReaders          = 8
	// eventsAtOnce is how many sockets one system call may report.
	eventsAtOnce = 256
)

// poller reads from every connection. Only one goroutine waits for input, since
// each pass costs wake-ups and a read round however little it finds.
//
// The kernel reports a socket once for each arrival, and the poller keeps the queue
// of those that are unread. So it knows how long each has waited.
type poller struct {
	*gate
	workers   *workers.Pool
	admission *admit.Control
	waits     prometheus.Observer
	// behind is set while a socket that becomes ready has others before it.
	behind  atomic.Bool
	helping sync.WaitGroup

	mu        sync.Mutex
	conns     map[int]*conn
	queue     admit.ReadyQueue[*conn]
	visitTime time.Duration // a moving average, for one socket
	spare     []*reader     // those that are not helping now
	lastEager time.Time
}

// A reader is one goroutine's means of making passes. Whoever adds to the queue reads until it is empty.
type reader struct {
	poller *poller
	parser parser
	events []unix.EpollEvent
	// sockets are those that have become ready, and then those of the pass.
	sockets []*conn
	visited int
	rested  time.Time
}

func newPoller(pool *workers.Pool, admission *admit.Control) (*poller, error) {
	g, err := newGate()
	if err != nil {
		return nil, err
	}
	p := &poller{gate: g, workers: pool, admission: admission, conns: map[int]*conn{}}
	for range min(cores.Most()/processorsPerReader, maxReaders) - 1 {
		p.spare = append(p.spare, &reader{poller: p})
	}
	return p, nil
}

// run serves until the gate is interrupted.
func (p *poller) run(burst func(read func()), waits prometheus.Observer) {
	p.waits = waits
	defer p.helping.Wait()
	var due time.Time
	r := &reader{poller: p}
	ready := func(uintptr) bool {
		if p.muted && time.Now().Before(due) {
			return false
		}
		found := r.beginPass()
		if !found {
			p.unmute()
		}
		return found
	}
	for visit := r.visit; p.await(ready); {
		burst(visit)
		more, lastEager := r.endPass()
		began := r.parser.now
		due = began.Add(cores.Linger())
		if !more && began.Sub(lastEager) > paceRest && time.Until(due) > 0 {
			p.muteFor(time.Until(due))
		} else {
			p.unmute()
		}
	}
}

// Run implements workers.Task, for a reader that helps.
func (r *reader) Run() {
	p := r.poller
	defer p.helping.Done()
	defer cores.Borrow()()
	for !p.interrupted.Load() && r.beginPass() {
		r.visit()
		if more, _ := r.endPass(); !more {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spare = append(p.spare, r)
}

// beginPass adds the sockets that have become ready to the queue, and takes the first. It reports whether there are any.
func (r *reader) beginPass() bool {
	p := r.poller
	r.collect()
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	r.sockets = r.sockets[:0]
	for _, event := range r.events {
		// An event may outlive its connection and reach the next one with that
		// descriptor, which then finds nothing to read.
		if c := p.conns[int(event.Fd)]; c != nil {
			if r.sockets = append(r.sockets, c); event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
				c.endReported.Store(true)
				p.queue.Postpone(c)
			}
		}
	}
	p.queue.Look(now, r.sockets)
	clear(r.sockets)
	size := min(int(passTime/max(p.visitTime, 1))+1, mostVisits)
	r.parser.pass = pass{now: now}
	r.sockets, r.parser.terms = p.queue.Take(r.sockets[:0], size)
	left := p.queue.Len()
	if p.behind.Store(left > 0); len(r.sockets) == 0 {
		p.queue.Idle()
	}
	for ; left >= (size+1)/2 && len(p.spare) > 0; left -= size {
		last := len(p.spare) - 1
		p.helping.Add(1)
		p.workers.Start(p.spare[last])
		p.spare = p.spare[:last]
	}
	return len(r.sockets) > 0
}

func (r *reader) collect() {
	r.events = r.events[:0]
	for n := eventsAtOnce; n == eventsAtOnce; {
		r.events = slices.Grow(r.events, eventsAtOnce)
		n = r.poller.collect(r.events[len(r.events):][:eventsAtOnce])
		r.events = r.events[:len(r.events)+n]
	}
}

// visit reads from and writes to each connection of the pass.
func (r *reader) visit() {
	if r.parser.framer == nil {
		r.parser.init()
	}
	for r.visited = 0; r.visited < len(r.sockets) && r.parser.calls < mostCalls; r.visited++ {
		r.sockets[r.visited].visit(&r.parser)
	}
}

// endPass reports whether sockets are waiting, and when a pass last found an eager client.
func (r *reader) endPass() (more bool, lastEager time.Time) {
	p, done, now := r.poller, &r.parser.pass, time.Now()
	took, visits := now.Sub(done.now), r.visited
	p.mu.Lock()
	if visits < len(r.sockets) {
		p.queue.PutBack(r.sockets[visits:])
	}
	p.queue.Done(r.sockets[:visits], done.calls)
	p.visitTime += (min(took/time.Duration(visits), passTime) - p.visitTime) / 8
	if done.sawEager {
		p.lastEager = done.now
	}
	more, lastEager = p.queue.Len() > 0, p.lastEager
	p.mu.Unlock()
	clear(r.sockets)

	cores.NoteRequests(visits, done.now)
	p.waits.Observe((done.terms.Age + took).Seconds())
	p.admission.NotePass(admit.Wait{Age: done.terms.Age + took, Late: done.terms.Late}, now)
	if (more || took > passTime) && (!done.terms.Late || now.Sub(r.rested) > refusingStretch) {
		runtime.Gosched()
		r.rested = time.Now()
	}
	return more, lastEager
}

// hurry has a socket's next input read ahead of the others'.
func (p *poller) hurry(fd int) {
	if p.behind.Load() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if c := p.conns[fd]; c != nil {
			p.queue.Hurry(c)
		}
	}
}

// Place implements [admit.Socket]. It needs poller.mu.
func (c *conn) Place() *admit.Place { return &c.place }

func (p *poller) add(fd int, c *conn) error {
	p.list(fd, c)
	return p.watch(unix.EPOLL_CTL_ADD, fd, c.awaited)
}

func (p *poller) remove(fd int) {
	// Closing alone would not do it while a forked child shares the socket.
	_ = epollControl(p.sockets, unix.EPOLL_CTL_DEL, fd, 0) // fails only if add did
	p.unlist(fd)
}

func (p *poller) list(fd int, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns[fd] = c
}

func (p *poller) unlist(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, fd)
}

func (p *poller) snapshot() []*conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.AppendSeq(make([]*conn, 0, len(p.conns)), maps.Values(p.conns))
}
