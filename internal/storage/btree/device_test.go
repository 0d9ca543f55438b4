package btree

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const sectorSize = 512

// A memoryDevice is a file in memory that knows which of its changes are not durable yet.
type memoryDevice struct {
	mu   sync.RWMutex
	data []byte

	// With tracking set, durable and unsynced are kept.
	tracking bool
	durable  []byte
	unsynced []diskChange
	// before, if set, is called ahead of each change and sync, and can fail it.
	before  func(vfs.Step, diskChange) error
	written int64
}

// A diskChange is a write, or with no data a new length.
type diskChange struct {
	offset int64
	data   []byte
}

func (c diskChange) applyTo(file []byte) []byte {
	end := int(c.offset) + len(c.data)
	if end > len(file) {
		file = append(file, make([]byte, end-len(file))...)
	}
	if c.data == nil {
		return file[:end]
	}
	copy(file[c.offset:], c.data)
	return file
}

func deviceWith(data []byte) *memoryDevice { return &memoryDevice{data: bytes.Clone(data)} }

func (d *memoryDevice) track() *memoryDevice {
	d.tracking, d.durable = true, bytes.Clone(d.data)
	return d
}

func (d *memoryDevice) ReadAt(p []byte, offset int64) (int, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	n := copy(p, d.data[min(offset, int64(len(d.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (d *memoryDevice) change(step vfs.Step, c diskChange) error {
	if d.before != nil {
		if err := d.before(step, c); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.data, d.written = c.applyTo(d.data), d.written+int64(len(c.data))
	if d.tracking {
		d.unsynced = append(d.unsynced, diskChange{c.offset, bytes.Clone(c.data)})
	}
	return nil
}

func (d *memoryDevice) WriteAt(step vfs.Step, p []byte, offset int64) error {
	return d.change(step, diskChange{offset, p})
}

func (d *memoryDevice) Truncate(step vfs.Step, size int64) error {
	return d.change(step, diskChange{offset: size})
}

func (d *memoryDevice) Punch(step vfs.Step, offset, size int64) error {
	return d.change(step, diskChange{offset, make([]byte, size)})
}

func (d *memoryDevice) Size() (int64, error) { return int64(len(d.data)), nil }

// Sync forgets the unsynced changes if it fails, as Linux does: they can still be read, but are never written.
func (d *memoryDevice) Sync(step vfs.Step) (err error) {
	if d.before != nil {
		err = d.before(step, diskChange{})
	}
	for _, c := range d.unsynced {
		if err == nil {
			d.durable = c.applyTo(d.durable)
		}
	}
	d.unsynced = nil
	return err
}

// afterPowerCut returns the device as a power cut might leave it. Each unsynced
// sector has been written or not, in any order, or is torn.
func (d *memoryDevice) afterPowerCut(random *rand.Rand) *memoryDevice {
	file, share := bytes.Clone(d.durable), []float64{0, 0.5, 0.97, 1}[random.IntN(4)]
	for _, i := range random.Perm(len(d.unsynced)) {
		c := d.unsynced[i]
		if c.data == nil && random.Float64() < share {
			file = c.applyTo(file)
		}
		for sector := range slices.Chunk(c.data, sectorSize) {
			if random.Float64() < share {
				file = diskChange{c.offset, sector}.applyTo(file)
			} else if share > 0 && random.IntN(4) == 0 {
				file = diskChange{c.offset + int64(random.IntN(sectorSize/2)), randomBytes(random, sectorSize/2)}.applyTo(file)
			}
			c.offset += sectorSize
		}
	}
	return &memoryDevice{data: file}
}

func randomBytes(random *rand.Rand, size int) []byte {
	b := make([]byte, size+8)
	for i := 0; i < size; i += 8 {
		order.PutUint64(b[i:], random.Uint64())
	}
	return b[:size:size]
}
