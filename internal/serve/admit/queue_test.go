package admit

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/workers"
)

// A client counts what becomes of its tasks in one queue.
type client struct {
	queue        *Queue
	address      net.TCPAddr
	ran, refused atomic.Int32
	settled      sync.WaitGroup
}

func (c *client) Run() {
	c.queue.Began()
	c.ran.Add(1)
	c.settled.Done()
}

func (c *client) Refuse() {
	c.refused.Add(1)
	c.settled.Done()
}

func (c *client) send(n int, class Class) {
	c.settled.Add(n)
	for range n {
		c.queue.Join(Arrival{Task: c, Class: class, Client: &c.address, At: time.Now()})
	}
}

// crowdedQueue lets each few tasks start only after a rest. It is for a bubble.
func crowdedQueue(t *testing.T, rest time.Duration, lasting bool) *Queue {
	pool := workers.NewPool()
	t.Cleanup(pool.Close)
	q := NewQueue(pool)
	q.giveWay = func() bool { time.Sleep(rest); return lasting }
	q.starting.Store(startedTogether)
	return q
}

func TestOtherWorkWaitsForFewOfACrowd(t *testing.T) {
	const size = 400 * startedTogether
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so all join before any can run
	pool := workers.NewPool()
	defer pool.Close()
	c := &client{queue: NewQueue(pool)}
	c.send(size, Stream)
	var most int32
	for before := c.ran.Load(); before < size; before = c.ran.Load() {
		runtime.Gosched()
		most = max(most, c.ran.Load()-before)
	}
	if most > 8*startedTogether {
		t.Errorf("%d of %d tasks ran between two turns of other work", most, size)
	}
}

func TestEachClassGetsWhatTheTableSays(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		class        Class
		lasting      bool
		rest         time.Duration
		waits, isRun bool
	}{
		{Call, false, 999 * ms, true, true}, {Call, false, 1000 * ms, true, false},
		{Call, true, 199 * ms, true, true}, {Call, true, 200 * ms, true, false},
		{Stream, true, time.Hour, true, true},
		{KeyRead, true, time.Hour, false, true}, {Renewal, true, time.Hour, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, sender := time.Now(), &client{queue: crowdedQueue(t, c.rest, c.lasting)}
			sender.send(1, c.class)
			sender.settled.Wait()
			if waited, ran := time.Since(began) > 0, sender.ran.Load() == 1; waited != c.waits || ran != c.isRun {
				t.Errorf("%+v: it waited: %t, and ran: %t", c, waited, ran)
			}
		})
	}
}

func TestOneClientsFloodGetsNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := crowdedQueue(t, 30*time.Millisecond, true)
		flood, bystander := &client{queue: q}, &client{queue: q}
		flood.send(10000, Call)
		bystander.send(20, Call)
		flood.settled.Wait()
		bystander.settled.Wait()
		if flood.refused.Load() == 0 || bystander.refused.Load() > 0 {
			t.Errorf("%d of the flood were refused, and %d of the bystander's calls", flood.refused.Load(), bystander.refused.Load())
		}
		time.Sleep(time.Second) // for the dispatcher to end
	})
}

func TestAQueueKeepsALeastShareInALastingShortage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := &client{queue: crowdedQueue(t, 30*time.Millisecond, true)}
		for range 100 { // 4,000 a second
			sender.send(40, Call)
			time.Sleep(10 * time.Millisecond)
		}
		if sender.settled.Wait(); sender.refused.Load() > 0 {
			t.Errorf("%d calls were refused", sender.refused.Load())
		}
		time.Sleep(time.Second) // for the dispatcher to end
	})
}
