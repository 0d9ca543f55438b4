package cluster

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// chunkBytes is the most that a proxy reads at once.
	chunkBytes = 64 << 10
	// chunksInFlight bounds what one direction holds while it is delayed or
	// cut, as a TCP window would: 4 MiB.
	chunksInFlight = 64
)

var errReset = errors.New("the link is cut")

// network is the proxies in front of the nodes' peer ports.
type network struct {
	nodes   func() []*Node
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu    sync.Mutex
	wires map[[2]*Node]*wire
}

func newNetwork(nodes func() []*Node) *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{nodes: nodes, ctx: ctx, cancel: cancel, wires: map[[2]*Node]*wire{}}
}

func (n *network) close() {
	n.cancel()
	n.workers.Wait()
}

func (n *network) wire(from, to *Node) *wire {
	n.mu.Lock()
	defer n.mu.Unlock()
	pair := [2]*Node{from, to}
	if n.wires[pair] == nil {
		n.wires[pair] = &wire{changed: make(chan struct{})}
	}
	return n.wires[pair]
}

// proxy relays connections from a node's advertised address to its real one.
func (n *network) proxy(target *Node, advertised, behind string) error {
	listener, err := net.Listen("tcp4", advertised)
	if err != nil {
		return err
	}
	n.workers.Go(func() {
		<-n.ctx.Done()
		_ = listener.Close()
	})
	n.workers.Go(func() {
		for n.ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				n.workers.Go(func() { n.relay(conn.(*net.TCPConn), target, behind) })
			}
		}
	})
	return nil
}

func (n *network) relay(near *net.TCPConn, target *Node, behind string) {
	ctx, abort := context.WithCancel(n.ctx)
	defer abort()
	defer near.Close()
	dialler, open := findDialler(near, n.nodes()) // nil for a process that is no node
	out, back := n.wire(dialler, target), n.wire(target, dialler)
	if !open || out.pass(ctx, 0) != nil {
		reset(near)
		return
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp4", behind)
	if err != nil {
		reset(near)
		return
	}
	far := conn.(*net.TCPConn)
	defer far.Close()
	stop := context.AfterFunc(ctx, func() { reset(near); reset(far) })
	defer stop()

	var directions sync.WaitGroup
	directions.Go(func() { out.carry(ctx, abort, near, far, dialler.vanished()) })
	directions.Go(func() { back.carry(ctx, abort, far, near, target.vanished()) })
	directions.Wait()
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	_ = conn.Close()
}

// wire is one direction between two nodes.
type wire struct {
	mu      sync.Mutex
	link    Link
	changed chan struct{} // closed and replaced by set
	freeAt  time.Time     // when the bytes admitted under the cap will have left
}

func (w *wire) set(link Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.link, w.freeAt = link, time.Time{}
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *wire) state() (Link, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.link, w.changed
}

// chunk is bytes on their way, or the end of the stream if err is set.
type chunk struct {
	buffer *[chunkBytes]byte
	size   int
	err    error
	readAt time.Time
}

var chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// carry copies one direction of a connection until it ends. Reading runs
// ahead of writing, so that a delay does not cost throughput.
func (w *wire) carry(ctx context.Context, abort func(), from, to *net.TCPConn, vanished func() bool) {
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		for {
			buffer := chunkBuffers.Get().(*[chunkBytes]byte)
			size, err := from.Read(buffer[:])
			if err != nil && vanished() {
				return
			}
			chunks <- chunk{buffer, size, err, time.Now()}
			if err != nil {
				return
			}
		}
	}()
	for c := range chunks {
		if ctx.Err() == nil && w.deliver(ctx, c, to) != nil {
			abort()
		}
		chunkBuffers.Put(c.buffer)
	}
}

func (w *wire) deliver(ctx context.Context, c chunk, to *net.TCPConn) error {
	link, changed := w.state()
	sleepUntil(ctx, c.readAt.Add(link.Delay), changed)
	for packet := range slices.Chunk(c.buffer[:c.size], cmp.Or(link.PacketBytes, chunkBytes)) {
		if err := w.pass(ctx, len(packet)); err != nil {
			return err
		}
		if _, err := to.Write(packet); err != nil {
			return err
		}
	}
	if c.err == nil {
		return nil
	}
	if err := w.pass(ctx, 0); err != nil {
		return err
	}
	if errors.Is(c.err, io.EOF) {
		return to.CloseWrite()
	}
	return c.err
}

// pass waits until the link lets that many bytes through.
func (w *wire) pass(ctx context.Context, size int) error {
	for ctx.Err() == nil {
		link, changed := w.state()
		if link.Cut == Intact && link.LargestPacket > 0 && size > link.LargestPacket {
			link.Cut = BlackHole
		}
		switch link.Cut {
		case Reset:
			return errReset
		case BlackHole:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		case Intact:
			if link.BytesPerSecond == 0 || sleepUntil(ctx, w.book(size, link.BytesPerSecond), changed) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// book queues bytes behind the others on a capped link, and says when they
// have left. A little credit for idle time makes up for oversleeping.
func (w *wire) book(size, bytesPerSecond int) time.Time {
	const credit = 5 * time.Millisecond
	w.mu.Lock()
	defer w.mu.Unlock()
	if earliest := time.Now().Add(-credit); w.freeAt.Before(earliest) {
		w.freeAt = earliest
	}
	w.freeAt = w.freeAt.Add(time.Duration(size) * time.Second / time.Duration(bytesPerSecond))
	return w.freeAt
}

// sleepUntil reports whether it slept the whole time.
func sleepUntil(ctx context.Context, when time.Time, changed <-chan struct{}) bool {
	wait := time.Until(when)
	if wait <= 0 {
		return true
	}
	select {
	case <-time.After(wait):
		return true
	case <-changed:
	case <-ctx.Done():
	}
	return false
}
