package btree

import (
	"cmp"
	"math/rand/v2"
)

// An appender turns a stream of records into new extents, and writes each as it fills.
type appender struct {
	file    *File
	device  Device
	part    Part
	written []*extent

	// The extent that is being filled. Its records start at maxTableSize in the
	// buffer, which leaves room to put the table before them.
	table    tableBuilder
	buffer   *buffer
	salt     uint32
	reserved run
}

func (a *appender) add(r record) error {
	size := len(r.data) + checksumSize
	grown := a.table.size() + restartSize + maxEntrySize + a.table.dataSize + size
	if a.table.count == maxRecords || a.table.count > 0 && int64(grown) > cmp.Or(a.reserved.size, usualExtent) {
		if err := a.seal(); err != nil {
			return err
		}
	}
	if a.table.count == 0 {
		a.buffer, a.salt, a.reserved = extentBuffers.get(), rand.Uint32(), a.file.reserve()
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
	offset, err := f.writeTo(a.device, a.part, whole, a.reserved)
	if a.reserved = (run{}); err != nil {
		return err
	}
	e := &extent{descriptor: describe(t, offset), number: f.numberExtent()}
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

// abandon drops what is left, and returns the extents that have been written.
func (a *appender) abandon() []*extent {
	a.file.free(a.reserved)
	return a.written
}
