package peer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxRunning bounds the calls in progress on one connection. It leaves room
	// for a second of the whole fleet's reads.
	maxRunning = 1 << 16
	// maxPartial bounds the unfinished requests on one connection, in pieces.
	maxPartial = 4096
	// maxSpareWorkers is how many goroutines wait for the next call. A fresh one
	// would first have to grow its stack.
	maxSpareWorkers = 16
)

type callHandler = func(ctx context.Context, from Identity, body []byte) ([]byte, error)

// HandleCall offers a method. It must be called before Serve. Calls run
// concurrently; ctx has the caller's deadline, and ends if the caller gives up.
func (n *Network) HandleCall(m Method, h func(ctx context.Context, from Identity, body []byte) ([]byte, error)) {
	if n.methods[m] != nil {
		panic(fmt.Sprintf("peer: two methods have the number %d", m))
	}
	n.methods[m] = h
}

// callee serves one Calls connection.
type callee struct {
	network *Network
	conn    callConn
	leave   context.CancelFunc // starts the drain

	partial      map[uint64]pieces // the reader's alone
	partialCount int

	jobs    chan job
	spare   atomic.Int32
	workers sync.WaitGroup

	mu       sync.Mutex
	running  map[uint64]context.CancelFunc
	draining bool
}

type job struct {
	ctx     context.Context
	handler callHandler
	request message
	pieces  pieces
}

func (n *Network) serveCalls(ctx context.Context, conn *Conn) {
	ctx, leave := context.WithCancel(ctx)
	c := &callee{
		network: n, conn: newCallConn(conn), leave: leave, jobs: make(chan job),
		partial: map[uint64]pieces{}, running: map[uint64]context.CancelFunc{},
	}
	c.workers.Go(func() {
		<-ctx.Done()
		c.drain()
	})
	_ = c.readRequests() // the caller sees the close, and ReadFrame counts the failure
	c.conn.outbox.Close()
	leave()
	c.mu.Lock()
	for _, cancel := range c.running {
		cancel()
	}
	c.mu.Unlock()
	close(c.jobs)
	c.workers.Wait()
}

// drain refuses new calls and lets the others finish. The goodbye that follows
// tells the caller that whatever else it has sent is safe to send elsewhere.
func (c *callee) drain() {
	c.mu.Lock()
	c.draining = true
	idle := len(c.running) == 0
	c.mu.Unlock()
	if idle {
		c.conn.notify(message{kind: kindGoodbye})
	}
	select {
	case <-c.conn.done:
	case <-time.After(drainLimit + c.conn.RoundTrip()):
		c.conn.Close()
	}
}

func (c *callee) readRequests() error {
	for {
		m, err := c.conn.receive()
		if err != nil {
			return err
		}
		switch m.kind {
		case kindRequest:
			if why := c.start(m); why != "" {
				c.conn.notify(message{kind: kindRefusal, id: m.id, body: []byte(why)})
			}
		case kindPiece:
			if err := c.addPiece(m); err != nil {
				return err
			}
		case kindCancel:
			c.takePieces(m.id)
			c.cancel(m.id)
		case kindPing:
			c.conn.notify(message{kind: kindPong, number: m.number, body: m.body[:min(len(m.body), fullPacket)]})
		default:
			return fmt.Errorf("%w: kind %d from a caller", ErrBadFrame, m.kind)
		}
	}
}

func (c *callee) addPiece(m message) error {
	p := c.partial[m.id]
	p.add(m)
	c.partial[m.id] = p
	if c.partialCount++; c.partialCount > maxPartial || p.size > maxRequest {
		return fmt.Errorf("%w: too many pieces", ErrBadFrame)
	}
	// On a slow link the caller's pings are stuck behind its pieces.
	c.conn.notify(message{kind: kindPong})
	return nil
}

func (c *callee) takePieces(id uint64) pieces {
	p := c.partial[id]
	delete(c.partial, id)
	c.partialCount -= len(p.parts)
	return p
}

// start runs a request, or says why not.
func (c *callee) start(request message) (refusal string) {
	j := job{handler: c.network.methods[request.method], request: request, pieces: c.takePieces(request.id)}
	if j.handler == nil {
		return request.method.lacking()
	}
	if err := c.conn.opening.admit(c.network.options.Identity()); err != nil {
		c.leave() // this replica is no longer the one that was dialled
		return err.Error()
	}
	if j.ctx, refusal = c.register(request); refusal != "" {
		return refusal
	}
	select {
	case c.jobs <- j:
	default:
		c.workers.Go(func() { c.work(j) })
	}
	return ""
}

func (c *callee) register(request message) (ctx context.Context, refusal string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.draining:
		return nil, errGoodbye.Error()
	case len(c.running) >= maxRunning:
		return nil, "the peer has too many calls in progress"
	case c.running[request.id] != nil:
		return nil, "the call's ID is in use"
	case request.number > 0:
		ctx, c.running[request.id] = context.WithTimeout(context.Background(), time.Duration(request.number))
	default:
		ctx, c.running[request.id] = context.WithCancel(context.Background())
	}
	return ctx, ""
}

func (c *callee) cancel(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cancel := c.running[id]; cancel != nil {
		cancel()
	}
}

func (c *callee) work(j job) {
	for more := true; more; {
		c.run(j)
		if more = c.spare.Add(1) <= maxSpareWorkers; more {
			j, more = <-c.jobs
		}
		c.spare.Add(-1)
	}
}

func (c *callee) run(j job) {
	id := j.request.id
	body, err := j.handler(j.ctx, c.conn.Remote, j.pieces.join(j.request.body, nil))
	if len(body) > maxReply {
		err = status.Error(codes.ResourceExhausted, "the reply is over 2 GiB")
	}
	reply := message{kind: kindReply, id: id, body: body}
	if err != nil {
		s := status.Convert(err)
		reply.number, reply.body = int64(s.Code()), []byte(s.Message())
		reply.body = reply.body[:min(len(reply.body), PieceSize)]
	}
	if j.request.method == CallRead && len(reply.body) >= AnnouncedSize {
		c.conn.notify(message{kind: kindPiece, id: id, number: int64(len(reply.body))})
	}
	if err := c.conn.send(j.ctx, reply); err != nil {
		// Every call that ran gets an answer: a goodbye would disown one that had none.
		c.conn.notify(message{kind: kindReply, id: id, number: int64(codes.Unavailable), body: []byte("the reply was cut short")})
	}
	if j.request.method.borrowsReply() {
		Return(body)
	}

	c.mu.Lock()
	c.running[id]()
	delete(c.running, id)
	last := c.draining && len(c.running) == 0
	c.mu.Unlock()
	if last {
		c.conn.notify(message{kind: kindGoodbye})
	}
}
