package uplink

// All lanes take the same link. So the amounts that a window keeps whatever the queue are divided among the busy ones.

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ratePeriod is how long the link's rate is measured at a time. Each period leaves rateMemory of the best before it.
	ratePeriod = 100 * time.Millisecond
	rateMemory = 0.99
)

// A laneSet has a bit for each lane, of which the nearest has the lowest.
type laneSet uint32

func (s laneSet) count() int { return bits.OnesCount32(uint32(s)) }

func (s laneSet) hasNearer(lane laneSet) bool { return s&(lane-1) != 0 }

// A share is one lane's part of the link.
type share struct {
	rate  float64 // in bytes a second
	least int     // bytes of window
}

// A meter measures what all lanes carry together.
type meter struct {
	// busy are the lanes that have had a write in this period, and wasBusy those of the last.
	busy, wasBusy atomic.Uint32

	mu sync.Mutex
	// rate is the best of late, in bytes a second.
	rate        float64
	periodBegan time.Time
	periodBytes int
}

func (m *meter) noteBusy(lane laneSet) {
	if laneSet(m.busy.Load())&lane == 0 {
		m.busy.Or(uint32(lane))
	}
}

func (m *meter) busyLanes() laneSet { return laneSet(m.busy.Load() | m.wasBusy.Load()) }

// measure counts what a lane has found, and returns its share.
func (m *meter) measure(f finding) share {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.periodBytes += f.passed
	if period := f.at.Sub(m.periodBegan); period >= ratePeriod {
		m.rate = max(rateMemory*m.rate, float64(m.periodBytes)/period.Seconds())
		m.periodBegan, m.periodBytes = f.at, 0
		m.wasBusy.Store(m.busy.Swap(0))
	}
	lanes := max(m.busyLanes().count(), 1)
	return share{m.rate / float64(lanes), leastWindow / lanes}
}
