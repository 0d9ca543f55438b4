package uplink

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// A wire sends what it is given in order, at a rate in bytes a second.
type wire struct {
	link       *Link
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
	wire      *wire
	roundTrip time.Duration
	lateBy    time.Duration // its acknowledgements are
	stuck     bool          // it has no room, so nothing is sent
	far       *wire         // if not nil, a link of its crowd's own, after the machine's
	turn      chan struct{}

	mu           sync.Mutex
	written      int64
	acknowledged int64
}

func (c *client) Acknowledged() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.acknowledged
}

func (c *client) Path() (time.Duration, bool) { return c.roundTrip, c.stuck }

func (c *client) next() Write {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Write{Conn: c, Offset: c.written, Bytes: c.wire.writeBytes}
}

func (c *client) TakeTurn() {
	c.wire.link.Note(c.next())
	c.write(c.wire.writeBytes)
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
	time.AfterFunc(wait+c.roundTrip+c.lateBy, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.acknowledged += int64(bytes)
	})
}

func (c *client) run(until time.Time) {
	socketBytes := int64(3*c.wire.writeBytes) + int64(c.wire.rate*c.roundTrip.Seconds())
	for time.Now().Before(until) {
		switch w := c.next(); {
		case w.Offset-c.Acknowledged() >= socketBytes && (c.stuck || c.lateBy > time.Second):
			return
		case w.Offset-c.Acknowledged() >= socketBytes:
			time.Sleep(time.Millisecond)
		case c.wire.link.Admit(w, c):
			c.write(w.Bytes)
		default:
			<-c.turn
		}
	}
}

// A crowd is so many clients of one kind.
type crowd struct {
	count             int
	roundTrip, lateBy time.Duration
	stuck             bool
	far               *wire
}

// play runs the crowds for some seconds.
// It returns the longest queue, and the share of the wire's rate that the last crowd got in the last second.
func play(w *wire, seconds int, crowds ...crowd) (longest time.Duration, share float64) {
	until := time.Now().Add(time.Duration(seconds) * time.Second)
	var running sync.WaitGroup
	var last []*client
	for _, kind := range crowds {
		last = nil
		for range kind.count {
			c := &client{wire: w, roundTrip: kind.roundTrip, lateBy: kind.lateBy, stuck: kind.stuck, far: kind.far}
			c.turn = make(chan struct{}, 1)
			last = append(last, c)
			running.Go(func() { c.run(until) })
		}
		synctest.Wait()
	}
	delivered := func() (bytes int64) {
		for _, c := range last {
			bytes += c.Acknowledged()
		}
		return bytes
	}
	var before int64
	for ; time.Now().Before(until); time.Sleep(time.Millisecond) {
		longest = max(longest, w.queue())
		if time.Until(until) >= time.Second {
			before = delivered()
		}
	}
	share = float64(delivered()-before) / w.rate
	running.Wait()
	time.Sleep(time.Second) // for the Link's goroutine to end
	return longest, share
}

func TestABacklogFillsAnyLinkAndKeepsItsQueueShort(t *testing.T) {
	for _, link := range []struct {
		rate            float64
		roundTrip, most time.Duration
	}{
		{rate: 1e6, most: 300 * time.Millisecond},
		{rate: 50e6, most: 15 * time.Millisecond},
		{rate: 200e6, most: 15 * time.Millisecond},
		{rate: 1250e6, most: 15 * time.Millisecond},
		{rate: 200e6, roundTrip: 80 * time.Millisecond, most: 150 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			longest, share := play(newWire(link.rate), 3, crowd{count: 100, roundTrip: link.roundTrip})
			if longest > link.most || share < 0.9 {
				t.Errorf("%+v: the queue reached %v, and the backlog got %.2f of the rate", link, longest, share)
			}
		})
	}
}

func TestTheWindowFollowsALinkThatSlowsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(400e6)
		play(w, 1, crowd{count: 20})
		w.rate = 100e6
		play(w, 15, crowd{count: 20})
		if longest, share := play(w, 1, crowd{count: 20}); longest > 15*time.Millisecond || share < 0.9 {
			t.Errorf("the queue reached %v, and the backlog got %.2f of the rate", longest, share)
		}
	})
}

func TestOtherTrafficGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(200e6)
		go func() {
			for range 2000 {
				w.send(150e3)
				time.Sleep(time.Millisecond)
			}
		}()
		if longest, share := play(w, 2, crowd{count: 100}); longest > 15*time.Millisecond || share < 0.2 {
			t.Errorf("beside three quarters of the rate, the queue reached %v, and the backlog got %.2f", longest, share)
		}
	})
}

// Promises: lease-4.
func TestTheQueueShrinksAgainAfterTheLinkHasPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(125e6)
		time.AfterFunc(500*time.Millisecond, func() { w.send(2500e3) }) // 20 ms of somebody else's
		if longest, share := play(w, 2, crowd{count: 500}); longest > 60*time.Millisecond || share < 0.9 {
			t.Errorf("the queue reached %v, and the backlog got %.2f of the rate", longest, share)
		}
	})
}

func TestClientsThatAreSlowOrGoneHoldUpNoOthers(t *testing.T) {
	for name, others := range map[string]crowd{
		"no room":   {count: 500, stuck: true},
		"dark":      {count: 500, lateBy: time.Hour},
		"slow acks": {count: 20, lateBy: 40 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, share := play(newWire(400e6), 4, others, crowd{count: 20}); share < 0.7 {
				t.Errorf("%s: the quick clients got %.2f of the rate", name, share)
			}
		})
	}
}

// Promises: watch-10.
func TestACrowdBehindASlowLinkOfItsOwnHoldsUpNoOtherClient(t *testing.T) {
	for _, farRate := range []float64{1.25e6, 12.5e6} {
		synctest.Test(t, func(t *testing.T) {
			slow := crowd{count: 50, far: &wire{rate: farRate}}
			if _, share := play(newWire(50e6), 2, slow, crowd{count: 1}); share < 0.5 {
				t.Errorf("beside a crowd at %.0f bytes a second, the quick client got %.2f of the rate", farRate, share)
			}
		})
	}
}

func TestACrowdBehindASlowLinkOfItsOwnHoldsUpNoDistantClient(t *testing.T) {
	var fault error
	synctest.Test(t, func(t *testing.T) {
		slow, distant := crowd{count: 100, far: &wire{rate: 25e6}}, crowd{count: 1, roundTrip: 20 * time.Millisecond}
		if _, share := play(newWire(100e6), 3, slow, distant); share < 0.25 {
			fault = fmt.Errorf("the distant client got %.3f of the rate, of which three quarters were free", share)
		}
	})
	knownbug.Fails(t, fault)
}

func TestACrowdOfSmallWritesKeepsTheQueueShortHoweverItIsAcknowledged(t *testing.T) {
	for _, lateBy := range []time.Duration{0, delayedAck} {
		synctest.Test(t, func(t *testing.T) {
			w := &wire{link: ForSmallWrites(), rate: 50e6, writeBytes: 8 << 10}
			if longest, share := play(w, 2, crowd{count: 500, lateBy: lateBy}); longest > 100*time.Millisecond || share < 0.9 {
				t.Errorf("%v late: the queue reached %v, and the crowd got %.2f of the rate", lateBy, longest, share)
			}
		})
	}
}
