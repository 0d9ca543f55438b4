package btree

import (
	"io"
	"slices"
	"sync"
)

// A descriptor is what the manifest says of an extent.
type descriptor struct {
	First                      ID
	Offset                     int64
	TableSize, DataSize, Count uint32
	TableSum                   uint32
	LiveSize, LiveCount        uint32
}

// describe returns the descriptor of an extent with no dead records.
func describe(t table, offset int64) descriptor {
	size, count := uint32(t.dataSize()), uint32(t.count())
	return descriptor{
		First: t.first(), Offset: offset, TableSize: uint32(len(t)), DataSize: size, Count: count,
		TableSum: checksum(t), LiveSize: size, LiveCount: count,
	}
}

func (d *descriptor) run() run {
	return run{d.Offset, int64(wholeBlocks(int(d.TableSize) + int(d.DataSize)))}
}

// live is the room that the extent would take without its dead records.
func (d *descriptor) live() int64 { return int64(d.TableSize) + int64(d.LiveSize) }

func (d *descriptor) liveBlocks() int64 { return int64(wholeBlocks(int(d.live()))) }

func (d *descriptor) garbage() int64 { return int64(d.DataSize - d.LiveSize) }

// An extent is a table followed by records, as one commit sees it. The writer
// copies it to mark records dead.
type extent struct {
	descriptor
	dead   bitmap // nil while all are live
	number uint64 // names its table in the cache

	// The writer's own.
	born, marked uint64  // the commits that wrote it, and that own this copy
	deaths       float64 // bytes that have died lately
	listed       int     // its place in the last whole manifest, counted from one, or zero if it is new or has changed
}

type bitmap []byte

func bitmapSize(bits uint32) int { return (int(bits) + 7) / 8 }

func (b bitmap) has(i int) bool { return b != nil && b[i/8]&(1<<(i%8)) != 0 }
func (b bitmap) set(i int)      { b[i/8] |= 1 << (i % 8) }

// checkTable checks what was read as the extent's table.
func (e *extent) checkTable(t table) error {
	if checksum(t) != e.TableSum || !t.wellFormed() || t.count() != int(e.Count) || t.dataSize() != int(e.DataSize) {
		return damaged("the extent at offset %d has a bad table", e.Offset)
	}
	return nil
}

// A record is the caller's bytes, with their checksum.
type record struct {
	id   ID
	data []byte
	sum  uint32
}

// open checks the stored form of a record.
func (e *extent) open(t table, id ID, stored []byte) (record, error) {
	size := len(stored) - checksumSize
	r := record{id, stored[:size:size], order.Uint32(stored[size:]) ^ t.salt()}
	if id.sum(r.data) != r.sum {
		return record{}, damaged("record %d.%d, in the extent at offset %d, fails its checksum", id.Major, id.Minor, e.Offset)
	}
	return r, nil
}

// readWhole reads the extent into a buffer, with its padding, and checks its table.
func (e *extent) readWhole(device io.ReaderAt, b *buffer) ([]byte, error) {
	whole := b.sized(int(e.run().size))
	if err := readAt(device, whole, e.Offset); err != nil {
		return nil, err
	}
	return whole, e.checkTable(whole[:e.TableSize])
}

// eachLive checks and visits the live records of what readWhole returned.
func (e *extent) eachLive(whole []byte, visit func(slot, record) error) error {
	t, data := table(whole[:e.TableSize]), whole[e.TableSize:]
	var last ID
	var size, count uint32
	for c := t.start(); c.next() && c.id.Compare(last) > 0; last = c.id {
		if e.dead.has(c.index) {
			continue
		}
		r, err := e.open(t, c.id, data[c.offset:][:c.size])
		if err == nil {
			err = visit(c.slot, r)
		}
		if err != nil {
			return err
		}
		size, count = size+uint32(c.size), count+1
	}
	if size != e.LiveSize || count != e.LiveCount {
		return damaged("the extent at offset %d does not hold the records that the manifest counts", e.Offset)
	}
	return nil
}

// A buffer is memory for one extent or less, which is used again.
type buffer struct{ bytes []byte }

var extentBuffers, smallBuffers = newBufferPool(), newBufferPool()

type bufferPool struct{ pool sync.Pool }

func newBufferPool() *bufferPool {
	return &bufferPool{sync.Pool{New: func() any { return new(buffer) }}}
}

func (p *bufferPool) get() *buffer  { return p.pool.Get().(*buffer) }
func (p *bufferPool) put(b *buffer) { p.pool.Put(b) }

// sized returns size bytes, whose contents are left over from earlier uses.
func (b *buffer) sized(size int) []byte {
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	return b.bytes
}
