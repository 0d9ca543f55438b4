package peer

import (
	"context"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// directLimit is the most that a sender writes itself. Copying more into the
	// kernel costs it more than waking the writer does.
	directLimit = 64 << 10
	// keptBuffer is the largest buffer that is kept for the next write.
	keptBuffer = 512 << 10
)

// Outbox sends frames on a Conn, in order, without making senders wait.
//
// A sender that finds the socket idle writes to it directly, which wakes no
// goroutine. Frames that arrive during a write, or just after, are queued and go out together.
// An Outbox is safe for concurrent use, and must be the Conn's only writer.
type Outbox struct {
	conn    *Conn
	limit   int
	wake    chan bool // passes the turn to the writer goroutine; true in a burst
	stopped chan struct{}

	mu      sync.Mutex
	queue   []byte
	writing bool          // someone holds the turn to write
	rested  time.Time     // when the turn was last given up
	taken   chan struct{} // if not nil, closed when the queue is next emptied

	// These belong to whoever holds the turn.
	batch   []byte
	written int
	direct  directWriter // nil if the connection has no socket
}

// NewOutbox starts an Outbox that refuses frames while limitBytes are queued.
func NewOutbox(conn *Conn, limitBytes int) *Outbox {
	o := &Outbox{
		conn: conn, limit: limitBytes, direct: directWriterOf(conn.Conn),
		wake: make(chan bool, 1), stopped: make(chan struct{}),
	}
	conn.outbox.Store(o)
	conn.tune(unix.TCP_USER_TIMEOUT, int(conn.Stretch(stuckLimit, 4).Milliseconds()))
	go o.run()
	return o
}

// Send copies and sends all of the frames, in one write if it can, or none of
// them. It never blocks. False means that the queue is full, the connection is
// closed or a frame is over MaxFrame.
func (o *Outbox) Send(frames ...[]byte) bool { return o.SendAfter(nil, frames...) }

// SendAfter is Send for frames that each start with head.
func (o *Outbox) SendAfter(head []byte, bodies ...[]byte) bool {
	defer o.Flush()
	return o.Queue(head, bodies...)
}

// Queue is SendAfter for a caller that holds a lock. It leaves the system call to a Flush, which must follow.
func (o *Outbox) Queue(head []byte, bodies ...[]byte) bool {
	if o.enqueue(o.limit, head, bodies) {
		return true
	}
	o.conn.traffic.sendFailures.Inc()
	return false
}

// Done is closed once the connection is: see Conn.Done.
func (o *Outbox) Done() <-chan struct{} { return o.conn.done }

// Close closes the connection and drops whatever is still queued.
func (o *Outbox) Close() {
	o.conn.Close()
	<-o.stopped
}

// sendBelow sends head and body as one frame, once fewer than limit bytes are queued.
func (o *Outbox) sendBelow(ctx context.Context, limit int, head, body []byte) error {
	for !o.offer(limit, head, [][]byte{body}) {
		if o.conn.closed() {
			return net.ErrClosed
		}
		o.mu.Lock()
		if o.taken == nil {
			o.taken = make(chan struct{})
		}
		taken, full := o.taken, len(o.queue) >= limit
		o.mu.Unlock()
		if full {
			select {
			case <-taken:
			case <-o.conn.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// offer sends a frame for each body, each starting with head.
func (o *Outbox) offer(limit int, head []byte, bodies [][]byte) bool {
	defer o.Flush()
	return o.enqueue(limit, head, bodies)
}

func (o *Outbox) enqueue(limit int, head []byte, bodies [][]byte) bool {
	for _, body := range bodies {
		if len(head)+len(body) > MaxFrame {
			return false
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) >= limit || o.conn.closed() {
		return false
	}
	for _, body := range bodies {
		o.queue = appendFrame(grow(o.queue, len(frameHeader{})+len(head)+len(body)), head, body)
	}
	return true
}

// Flush starts the queued frames on their way. It never blocks.
func (o *Outbox) Flush() {
	o.mu.Lock()
	if o.writing || len(o.queue) == 0 {
		o.mu.Unlock()
		return
	}
	burst := time.Since(o.rested) < burstGap
	direct := !burst && o.direct != nil && len(o.queue) <= directLimit
	o.writing = true
	if direct {
		o.takeLocked()
	}
	o.mu.Unlock()

	if !direct || o.writeDirect() {
		o.wake <- burst
	}
}

// writeDirect writes what the socket takes at once, and reports whether more is left.
func (o *Outbox) writeDirect() (more bool) {
	var finished bool
	o.written, finished = o.direct.writeNow(o.batch)
	o.conn.traffic.sent.Add(float64(o.written))
	return !finished || o.next()
}

// next takes the queue as the next batch. If it is empty, next gives up the turn.
func (o *Outbox) next() (more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.takeLocked()
	if o.writing = len(o.batch) > 0; !o.writing {
		o.rested = time.Now()
	}
	return o.writing
}

func (o *Outbox) takeLocked() {
	spare := o.batch[:0]
	if cap(spare) > keptBuffer {
		Return(spare)
		spare = nil
	}
	o.batch, o.queue, o.written = o.queue, spare, 0
	if o.taken != nil {
		close(o.taken)
		o.taken = nil
	}
}

func (o *Outbox) run() {
	defer close(o.stopped)
	defer o.conn.Close()
	for {
		select {
		case burst := <-o.wake:
			if burst {
				runtime.Gosched() // lets the rest of it join the queue
			}
		case <-o.conn.done:
			return
		}
		if o.direct != nil && o.direct.finish() != nil {
			return
		}
		for more := o.written < len(o.batch) || o.next(); more; more = o.next() {
			if _, err := o.conn.Write(o.batch[o.written:]); err != nil {
				return
			}
		}
	}
}
