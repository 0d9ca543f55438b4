package cores

import (
	"sync"
	"sync/atomic"
	"time"
)

// Waking a thread costs more than serving a small request, so a stage that waits
// for company saves CPU, and costs latency. That is worth it only when requests
// are frequent. Their rate is the signal, and not the CPU in use, which lingering
// itself lowers.
const (
	// MostLinger is the longest that any stage waits for company, unless a fleet is connecting.
	MostLinger = time.Millisecond
	// Lingering starts at lightRate requests a second for each processor, and is longest from heavyRate.
	lightRate = 1000
	heavyRate = 3000
	// Processors past ampleProcessors do not count: they are probably shared with other replicas.
	ampleProcessors = 4
	// A fleet is connecting for rushLasts after rushRate connections a second. That takes a quarter more CPU
	// for a few seconds, some of which batches of rushFactor times the size win back.
	rushRate   = 400
	rushLasts  = 500 * time.Millisecond
	rushFactor = 3
	// ratePeriod is how often the rate is measured.
	ratePeriod = 50 * time.Millisecond
)

var requests = rateMeter{crowds: make(chan struct{})}

// Linger returns how long a stage may wait to gather work: nothing at a light load, and at most MostLinger.
func Linger() time.Duration { return requests.linger(time.Now()) }

// Pace is Linger for the stages whose every batch wakes other replicas. It is longer while a fleet is connecting.
func Pace() time.Duration { return requests.pace(time.Now()) }

// NoteConnection counts a client's new connection.
func NoteConnection() { requests.connections.Add(1) }

// NoteRequests counts requests that have just arrived.
func NoteRequests(n int, now time.Time) { requests.note(n, now, Most) }

// Crowds receives now and then while requests are frequent. Only one goroutine may use it.
func Crowds() <-chan struct{} { return requests.crowds }

type rateMeter struct {
	crowds chan struct{}

	mu    sync.Mutex
	began time.Time // of this period
	count int

	wait    atomic.Int64 // the last period's verdict
	expires atomic.Int64 // when that stops holding, since epoch

	connections atomic.Int64 // in this period
	rushEnds    atomic.Int64 // since epoch
}

func (m *rateMeter) linger(now time.Time) time.Duration {
	if int64(now.Sub(epoch)) > m.expires.Load() {
		return 0
	}
	return time.Duration(m.wait.Load())
}

func (m *rateMeter) pace(now time.Time) time.Duration {
	if int64(now.Sub(epoch)) < m.rushEnds.Load() {
		return rushFactor * m.linger(now)
	}
	return m.linger(now)
}

func (m *rateMeter) note(n int, now time.Time, processors func() int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count += n
	if period := now.Sub(m.began); period >= ratePeriod {
		rate := float64(m.count) / period.Seconds() / float64(min(processors(), ampleProcessors))
		m.wait.Store(int64(min(max(rate-lightRate, 0)/(heavyRate-lightRate), 1) * float64(MostLinger)))
		m.expires.Store(int64(now.Sub(epoch) + 4*ratePeriod))
		if float64(m.connections.Swap(0)) >= rushRate*period.Seconds() {
			m.rushEnds.Store(int64(now.Sub(epoch) + rushLasts))
		}
		if m.began, m.count = now, 0; rate > lightRate {
			select {
			case m.crowds <- struct{}{}:
			default:
			}
		}
	}
}
