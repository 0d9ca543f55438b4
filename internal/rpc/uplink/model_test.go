package uplink

import (
	"math/bits"
	"sync"
	"time"
)

// Goroutines that wake at one instant run in any order, and no two runs would be alike. So each
// has a slot, which is a nanosecond of every microsecond, and acts only then.
type slot int

const (
	// Slot 0 is for a test's own timers.
	firstLaneSlot   slot = 1
	observerSlot         = firstLaneSlot + laneCount*(1+mostNeighbours)
	firstClientSlot      = observerSlot + 1
	slots                = 1000
)

// await returns at once within the slot.
func (s slot) await() {
	time.Sleep(time.Duration((int(s) + slots - time.Now().Nanosecond()%slots) % slots))
}

const mostNeighbours = 4

// A wire sends what it is given in order, at a rate in bytes a second.
type wire struct {
	link       *Link
	neighbours [mostNeighbours]*Link // of other replicas that share the wire
	rate       float64
	writeBytes int

	mu     sync.Mutex
	freeAt time.Time
}

func newWire(rate float64) *wire {
	return &wire{link: ForLargeWrites(), rate: rate, writeBytes: 64 << 10}
}

// send returns when the bytes will have left.
func (w *wire) send(bytes int) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.freeAt = time.Now().Add(max(time.Until(w.freeAt), 0) + time.Duration(float64(bytes)/w.rate*float64(time.Second)))
	return w.freeAt
}

// queue is how long a reply would wait now.
func (w *wire) queue() time.Duration { return time.Until(w.send(0)) }

// A client has an endless backlog. Like a socket, it takes no more while it has much under way.
type client struct {
	crowd
	wire *wire
	slot slot
	turn chan struct{}

	mu           sync.Mutex
	written      int64
	acknowledged int64
	coming       []acknowledgement
}

type acknowledgement struct {
	at    time.Time
	bytes int
}

func (c *client) lane() *Lane {
	if c.neighbour > 0 {
		return c.wire.neighbours[c.neighbour-1].LaneAt(c.roundTrip)
	}
	return c.wire.link.LaneAt(c.roundTrip)
}

// Acknowledged moves the lane's goroutine, which begins in some client's slot, to its own.
func (c *client) Acknowledged() int64 {
	(firstLaneSlot + slot(c.neighbour*laneCount+bits.TrailingZeros32(uint32(c.lane().bit)))).await()
	return c.delivered()
}

func (c *client) delivered() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.coming) > 0 && time.Until(c.coming[0].at) <= 0 {
		c.acknowledged, c.coming = c.acknowledged+int64(c.coming[0].bytes), c.coming[1:]
	}
	return c.acknowledged
}

func (c *client) Path() (time.Duration, bool) { return c.roundTrip, c.stuck }

func (c *client) next() Write {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Write{Conn: c, Offset: c.written, Bytes: min(c.wire.writeBytes, c.lane().MostWrite())}
}

func (c *client) TakeTurn() {
	c.slot.await()
	w := c.next()
	c.lane().Note(w)
	c.write(w.Bytes)
	c.turn <- struct{}{}
}

func (c *client) Probe() (Write, bool) {
	const packetBytes = 100
	w := c.next()
	c.write(packetBytes)
	return w, true
}

func (c *client) write(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.written += int64(bytes)
	if c.stuck {
		return
	}
	wait := time.Until(c.wire.send(bytes))
	if c.far != nil {
		wait = max(wait, time.Until(c.far.send(bytes)))
	}
	c.coming = append(c.coming, acknowledgement{time.Now().Add(wait + c.roundTrip + c.lateBy), bytes})
}

func (c *client) run(until time.Time) {
	socketBytes := int64(3 * c.wire.writeBytes)
	if c.far == nil { // or TCP has found that its share of that link is small
		socketBytes += int64(c.wire.rate * c.roundTrip.Seconds())
	}
	for c.slot.await(); time.Now().Before(until); time.Sleep(time.Microsecond) {
		switch w := c.next(); {
		case w.Offset-c.delivered() >= socketBytes && (c.stuck || c.lateBy > time.Second):
			return
		case w.Offset-c.delivered() >= socketBytes:
			time.Sleep(time.Millisecond)
		case c.lane().Admit(w, c):
			c.write(w.Bytes)
		default:
			<-c.turn
		}
	}
}

// A crowd is so many clients of one kind.
type crowd struct {
	count     int
	roundTrip time.Duration
	lateBy    time.Duration // their acknowledgements are
	stuck     bool          // they have no room, so nothing is sent
	far       *wire         // if not nil, a link of their own, after the machine's
	neighbour int           // whose clients they are, counted from 1
}

// play runs the crowds for some seconds.
// It returns the longest queue, and the share of the wire's rate that the last crowd got in the last second.
func play(w *wire, seconds int, crowds ...crowd) (longest time.Duration, share float64) {
	until := time.Now().Add(time.Duration(seconds) * time.Second)
	var running sync.WaitGroup
	var last []*client
	free := firstClientSlot
	for _, kind := range crowds {
		last = nil
		for range kind.count {
			c := &client{crowd: kind, wire: w, slot: free, turn: make(chan struct{}, 1)}
			last, free = append(last, c), free+1
			running.Go(func() { c.run(until) })
		}
	}
	delivered := func() (bytes int64) {
		for _, c := range last {
			bytes += c.delivered()
		}
		return bytes
	}
	var before int64
	for observerSlot.await(); time.Now().Before(until); time.Sleep(time.Millisecond) {
		longest = max(longest, w.queue())
		if time.Until(until) >= time.Second {
			before = delivered()
		}
	}
	share = float64(delivered()-before) / w.rate
	running.Wait()
	time.Sleep(time.Second) // for the lanes' goroutines to end
	return longest, share
}
