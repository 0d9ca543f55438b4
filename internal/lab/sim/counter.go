package sim

import (
	"errors"
	"maps"
	"sync"

	"github.com/swapline/swapline/internal/cluster/proof"
)

// A CounterPlace is where voters keep the counters that prove or expose their disks.
type CounterPlace string

// The places.
const (
	RuntimeDirectory CounterPlace = "runtime" // which a reboot empties
	SecondDevice     CounterPlace = "device"  // which adds a lasting copy that may miss the last writes
	Nowhere          CounterPlace = "nowhere"
)

// counters is one machine's place for them.
type counters struct {
	place CounterPlace

	mu sync.Mutex
	// first is what each held after its first write, which is all that a device is sure to keep.
	first, latest map[proof.Key]proof.Reading
	note          string
	voteNote      []byte
}

func newCounters(place CounterPlace) *counters {
	return &counters{place: place, first: map[proof.Key]proof.Reading{}, latest: map[proof.Key]proof.Reading{}}
}

func (c *counters) reboot(dice *dice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.place != SecondDevice {
		clear(c.latest)
		c.voteNote = nil
	}
	for key, kept := range c.latest {
		if dice.chance(0.5) {
			kept = c.first[key]
		}
		c.latest[key] = proof.Reading{Value: kept.Value}
	}
}

func (c *counters) empty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.latest)
	c.voteNote = nil
}

// picture takes a snapshot of the counters' device, and returns a function that restores it in a reboot.
func (c *counters) picture() (restore func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lasting := map[proof.Key]proof.Reading{}
	if c.place == SecondDevice {
		for key, reading := range c.latest {
			lasting[key] = proof.Reading{Value: reading.Value}
		}
	}
	return func() { c.restore(lasting) }
}

// pictureWithMemory is picture for a snapshot of the whole machine, which needs no reboot.
func (c *counters) pictureWithMemory() (restore func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	readings, note := maps.Clone(c.latest), c.note
	return func() {
		c.restore(readings)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.note = note
	}
}

func (c *counters) restore(readings map[proof.Key]proof.Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.first, c.latest = maps.Clone(readings), maps.Clone(readings)
}

// counterOf implements [proof.Counter] for one process. A dead one changes nothing.
type counterOf struct {
	*counters
	process *process
}

func (c counterOf) Read(key proof.Key) proof.Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	reading := c.latest[key]
	if reading.Exact {
		reading.Note = c.note
	}
	return reading
}

func (c counterOf) SetNote(note []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.process.alive() {
		c.note = string(note)
	}
}

func (c counterOf) Write(key proof.Key, value uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.process.proven.Store(true); !c.process.alive() || c.place == Nowhere {
		return errors.ErrUnsupported
	}
	reading := proof.Reading{Value: value, Exact: true}
	if _, exists := c.latest[key]; !exists {
		c.first[key] = reading
	}
	c.latest[key] = reading
	return nil
}

func (c counterOf) Distrust(key proof.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reading, exists := c.latest[key]
	switch {
	case !exists || !c.process.alive():
	case c.place == SecondDevice:
		c.latest[key] = proof.Reading{Value: reading.Value}
	default:
		delete(c.latest, key)
	}
}

// FormerVolume finds none, as a simulated machine has one volume.
func (counterOf) FormerVolume() string { return "" }

// voteNoteOf implements [join.NotePlace] for one process.
type voteNoteOf struct {
	*counters
	process *process
}

func (n voteNoteOf) Read() (note []byte, files []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.voteNote, nil
}

func (n voteNoteOf) Write(note []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.alive() && n.place != Nowhere {
		n.voteNote = note
	}
}
