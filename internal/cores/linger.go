package cores

import (
	"sync"
	"sync/atomic"
	"time"
)

// Waking a thread costs more than serving a small request, so a stage that waits
// for company saves CPU, and costs latency. That is worth it only when requests
// are frequent, so their rate is the signal. Stages wait longer in a shortage
// of processors: see shortage.go.
const (
	// MostLinger is the longest that any stage waits for company, unless a fleet is connecting or processors are short.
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

var requests = rateMeter{crowds: make(chan struct{}), busy: new(busyMeter).recent}

// Linger returns how long a stage may wait to gather work: nothing at a light load, and at most MostLinger.
func Linger() time.Duration { return requests.linger(time.Now()) }

// Pace is Linger for the stages whose every batch wakes other replicas.
// It is longer while a fleet is connecting, and while processors are short.
func Pace() time.Duration { return requests.pace(time.Now()) }

// Short reports whether processors are so short that eager clients must wait for company too.
func Short(now time.Time) bool { return requests.widePace(now) > 0 }

// LeastSpacing returns how far apart batches must be because processors are short, or zero.
// It is a little under the front end's pace, so that what one pass has gathered need not wait again.
func LeastSpacing() time.Duration { return requests.widePace(time.Now()) * 3 / 4 }

// NoteConnection counts a client's new connection.
func NoteConnection() { requests.connections.Add(1) }

// NoteRequests counts the requests that have just been found, in so many visits to sockets.
func NoteRequests(found, visits int, now time.Time) { requests.note(found, visits, now, Most) }

// Crowds receives now and then while requests are frequent. Only one goroutine may use it.
func Crowds() <-chan struct{} { return requests.crowds }

type rateMeter struct {
	crowds chan struct{}
	busy   func(now time.Time) float64

	mu            sync.Mutex
	began         time.Time // of this period
	found, visits int
	pacer         widePacer

	wait, wide atomic.Int64 // the last period's verdicts
	expires    atomic.Int64 // when they stop holding, since epoch

	connections atomic.Int64 // in this period
	rushEnds    atomic.Int64 // since epoch
}

func (m *rateMeter) linger(now time.Time) time.Duration { return m.current(&m.wait, now) }

func (m *rateMeter) widePace(now time.Time) time.Duration { return m.current(&m.wide, now) }

func (m *rateMeter) current(verdict *atomic.Int64, now time.Time) time.Duration {
	if int64(now.Sub(epoch)) > m.expires.Load() {
		return 0
	}
	return time.Duration(verdict.Load())
}

func (m *rateMeter) pace(now time.Time) time.Duration {
	pace := m.linger(now)
	if m.rushing(now) {
		pace *= rushFactor
	}
	return max(pace, m.widePace(now))
}

func (m *rateMeter) note(found, visits int, now time.Time, processors func() int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.found += found
	m.visits += visits
	period := now.Sub(m.began)
	if period < ratePeriod {
		return
	}
	rate := float64(m.visits) / period.Seconds() / float64(min(processors(), ampleProcessors))
	m.wait.Store(int64(ramp(rate, lightRate, heavyRate) * float64(MostLinger)))
	m.wide.Store(int64(m.nextWidePace(float64(m.found)/period.Seconds(), now)))
	m.expires.Store(int64(now.Sub(epoch) + 4*ratePeriod))
	if float64(m.connections.Swap(0)) >= rushRate*period.Seconds() {
		m.rushEnds.Store(int64(now.Sub(epoch) + rushLasts))
	}
	m.began, m.found, m.visits = now, 0, 0
	if rate > lightRate {
		select {
		case m.crowds <- struct{}{}:
		default:
		}
	}
}

// nextWidePace spares a quiet replica the look at its processors.
func (m *rateMeter) nextWidePace(rate float64, now time.Time) time.Duration {
	if rate < leastWideRate/2 {
		return m.pacer.next(rate, 0)
	}
	return m.pacer.next(rate, m.busy(now))
}
