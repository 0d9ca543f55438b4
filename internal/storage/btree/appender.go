package btree

import (
	"math/rand/v2"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// An appender turns a stream of records into new extents, and writes each as it fills.
type appender struct {
	file    *File
	step    vfs.Step
	written []*extent

	// The extent that is being filled. Its records start at maxTableSize in the
	// buffer, which leaves room to put the table before them.
	table    tableBuilder
	buffer   *buffer
	salt     uint32
	capacity int
}

func (a *appender) add(r record) error {
	size := len(r.data) + checksumSize
	grown := a.table.size() + restartSize + maxEntrySize + a.table.dataSize + size
	if a.table.count == maxRecords || a.table.count > 0 && grown > a.capacity {
		if err := a.seal(); err != nil {
			return err
		}
	}
	if a.table.count == 0 {
		a.buffer, a.salt, a.capacity = extentBuffers.get(), rand.Uint32(), a.file.space.nextExtentSize()
		a.buffer.bytes = a.buffer.sized(maxTableSize + largestExtent)[:maxTableSize]
	}
	a.buffer.bytes = order.AppendUint32(append(a.buffer.bytes, r.data...), r.sum^a.salt)
	a.table.add(r.id, size)
	return nil
}

// seal writes the extent that is being filled, if there is one.
func (a *appender) seal() error {
	if a.table.count == 0 {
		return nil
	}
	defer extentBuffers.put(a.buffer)
	f, whole := a.file, padded(a.buffer.bytes[maxTableSize-a.table.size():])
	t := table(whole[:a.table.size()])
	a.table.fill(t, a.salt)
	a.table.reset()
	offset, err := f.write(a.step, whole)
	if err != nil {
		return err
	}
	e := &extent{descriptor: describe(t, offset), number: f.numberExtent(), born: f.nextCommit()}
	f.source().cache.put(f.source().tableKey(e), tableBlock, t)
	a.written = append(a.written, e)
	return nil
}

// finish writes what is left, and returns the new extents.
func (a *appender) finish() ([]*extent, error) {
	err := a.seal()
	written := a.written
	a.written = nil
	return written, err
}
