package fair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/admit"
)

var errRefused = errors.New("refused")

// A call is a write that gets its ticket on a channel, which is closed if it is refused.
type call chan Ticket

func newQueue(change func(*Options[call])) *Queue[call] {
	opts := Options[call]{
		Life: context.Background(), Throttle: new(admit.Throttle),
		WriteTime:   func() time.Duration { return 0 },
		InJob:       func() bool { return false },
		Accompanied: func(string, call) bool { return true },
		Delayed:     prometheus.NewCounter(prometheus.CounterOpts{Name: "delayed"}),
		Pass: func(turns []Turn[call]) {
			for _, turn := range turns {
				turn.Write <- turn.Ticket
			}
		},
		Refuse: func(calls []call, _ refusal.Overload) {
			for _, c := range calls {
				close(c)
			}
		},
	}
	change(&opts)
	return New(opts)
}

func enter(q *Queue[call], user string, bytes int) call {
	c := make(call, 1)
	switch ticket, verdict := q.Enter(Request{User: user, Bytes: bytes, Grows: true}, c); verdict {
	case Passes:
		c <- ticket
	case Refused:
		close(c)
	case Waits:
	}
	return c
}

// A model is a cluster that takes a fixed time for each commit, and does the work of one write at a time.
type model struct {
	commit, work time.Duration
	bytes        int
	queues       []*Queue[call]
	// crowding is added to a write for each that began in the last crowdTime, as on processors that are nearly full.
	crowding time.Duration

	mu        sync.Mutex
	busyUntil time.Time
	recent    []time.Time
	lastWrote map[string]time.Time
}

const crowdTime = 20 * time.Millisecond

func newModel(commit, work time.Duration) *model {
	m := &model{commit: commit, work: work, lastWrote: map[string]time.Time{}}
	for range 3 {
		m.queues = append(m.queues, newQueue(func(opts *Options[call]) {
			opts.WriteTime, opts.Accompanied = func() time.Duration { return commit }, m.accompanied
		}))
	}
	return m
}

func (m *model) accompanied(user string, _ call) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for other, at := range m.lastWrote {
		if other != user && time.Since(at) < 10*time.Second {
			return true
		}
	}
	return false
}

func (m *model) write(at *Queue[call], user string) error {
	ticket, passed := <-enter(at, user, m.bytes)
	if !passed {
		return errRefused
	}
	m.mu.Lock()
	m.busyUntil = time.Now().Add(max(time.Until(m.busyUntil), 0) + m.work)
	m.recent = append(m.recent, time.Now())
	for time.Since(m.recent[0]) > crowdTime {
		m.recent = m.recent[1:]
	}
	took := time.Until(m.busyUntil) + m.commit + time.Duration(len(m.recent))*m.crowding
	m.lastWrote[user] = time.Now()
	m.mu.Unlock()
	time.Sleep(took)
	at.Leave(ticket, true)
	at.Serve()
	return nil
}

// flood returns the share of the cluster that a flood gets, and the median write of the given user beside it.
func (m *model) flood(t *testing.T, writers int, beside string) (share float64, median time.Duration) {
	var (
		served atomic.Int64
		all    sync.WaitGroup
		took   []time.Duration
	)
	length := 4*time.Second + 200*m.commit
	end := time.Now().Add(length)
	for i := range writers {
		all.Go(func() {
			for m.write(m.queues[i%len(m.queues)], "noisy") == nil && time.Now().Before(end) {
				served.Add(1)
			}
		})
	}
	for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		if err := m.write(m.queues[0], beside); err != nil {
			t.Error(err)
		}
		took = append(took, time.Since(began))
	}
	all.Wait()
	for _, q := range m.queues {
		q.mu.Lock()
		if q.underWay+q.waiting > 0 {
			t.Errorf("a queue still has %d units under way and %d waiting writes", q.underWay, q.waiting)
		}
		q.mu.Unlock()
	}
	time.Sleep(pollPause) // for the queues' goroutines to end
	slices.Sort(took)
	return float64(served.Load()) * float64(m.work) / float64(length), took[len(took)/2]
}

// Promises: access-16.
func TestAFloodSparesOthersAndKeepsTheClusterBusy(t *testing.T) {
	for _, c := range []struct{ commit, work time.Duration }{
		{2 * time.Millisecond, 100 * time.Microsecond},
		{20 * time.Millisecond, 200 * time.Microsecond},
		{80 * time.Millisecond, 500 * time.Microsecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			share, median := newModel(c.commit, c.work).flood(t, 3000, "modest")
			t.Logf("%v: share %.2f, median %v", c, share, median)
			if share < 0.8 || median > 4*c.commit+2*time.Millisecond {
				t.Fail()
			}
		})
	}
}

func TestALoadThatTheClusterCanCarryDoesNotPileUp(t *testing.T) {
	for _, c := range []struct {
		rate, bytes int
		stall       time.Duration
	}{{1000, 100, 0}, {6000, 100, 0}, {500, 100 << 10, 0}, {1000, 100, time.Second}, {6000, 100, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			m, took := newModel(80*time.Millisecond, 50*time.Microsecond), make([]time.Duration, 12*c.rate)
			m.bytes = c.bytes
			time.AfterFunc(3*time.Second, func() {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.busyUntil = time.Now().Add(c.stall)
			})
			var all sync.WaitGroup
			for i := range took {
				user := "busy"
				time.Sleep(time.Second / time.Duration(c.rate))
				if i%100 == 0 {
					user = "modest"
				}
				all.Go(func() {
					began := time.Now()
					took[i] = time.Hour
					if m.write(m.queues[0], user) == nil {
						took[i] = time.Since(began)
					}
				})
			}
			all.Wait()
			slices.Sort(took)
			median, longest := took[len(took)/2], took[len(took)-1]
			t.Logf("%v: median %v, longest %v", c, median, longest)
			if median > m.commit*11/10 || longest > 3*m.commit+c.stall {
				t.Fail()
			}
		})
	}
}

// Promises: access-16.
func TestAFloodOnSlowProcessorsSparesOthers(t *testing.T) {
	const commit, work = 3 * time.Millisecond, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		share, median := newModel(commit, work).flood(t, 300, "modest")
		t.Logf("share %.2f, median %v", share, median)
		if median > 4*(commit+work) {
			t.Errorf("another user's write takes %v alone", commit+work)
		}
	})
}

// Promises: access-16.
func TestTwoFloodsOnSlowDisksSpareOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit, length = 150 * time.Millisecond, 20 * time.Second
		m := newModel(commit, 500*time.Microsecond)
		var floods sync.WaitGroup
		end := time.Now().Add(length)
		for i := range 3000 {
			floods.Go(func() {
				for time.Now().Before(end) {
					_ = m.write(m.queues[i%len(m.queues)], []string{"one", "another"}[i%2]) // it may be refused
				}
			})
		}
		beside := m.offer("modest", 10, length)()
		floods.Wait()
		time.Sleep(pollPause) // for the queues' goroutines to end
		if median := beside[len(beside)/2]; median > 5*commit/2 {
			t.Errorf("another user's median write took %v", median)
		}
	})
}

// Here writes take far longer than the disks and the distance explain, as on processors that others keep full.
func TestAFloodThatIsNotWhyWritesAreSlowIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, work = 600, 10 * time.Microsecond
		m := newModel(time.Millisecond, work)
		m.commit = 100 * time.Millisecond
		unhindered := writers * float64(work) / float64(m.commit)
		if share, _ := m.flood(t, writers, "modest"); share < unhindered/5 {
			t.Errorf("it got %.2f of the rate that it has alone", share/unhindered)
		}
	})
}

func TestAUserWhoIsAloneIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(2*time.Millisecond, 100*time.Microsecond)
		if share, _ := m.flood(t, 3000, "noisy"); share < 0.99 || m.queues[0].accounts["noisy"].window != nil {
			t.Errorf("it got %.2f of the cluster", share)
		}
	})
}
