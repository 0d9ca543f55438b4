package btree

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"sort"
)

// An ID names a record for as long as it lives, wherever it is moved. The zero
// ID names none.
type ID struct {
	Major uint64
	Minor uint32
}

// Compare orders IDs, as [cmp.Compare] does numbers.
func (a ID) Compare(b ID) int {
	if a.Major != b.Major {
		return cmp.Compare(a.Major, b.Major)
	}
	return cmp.Compare(a.Minor, b.Minor)
}

// sum is the checksum of a record. It covers the ID, so that another record
// cannot pass for this one.
func (a ID) sum(data []byte) uint32 {
	seed := (a.Major ^ uint64(a.Minor)<<40 ^ uint64(a.Minor)>>24) * 0x9E3779B97F4A7C15
	return crc32.Update(uint32(seed>>32), castagnoli, data)
}

// A table is the start of an extent, and says where its records are: a header,
// restart points, and an entry for each record. An entry gives a record's size,
// and its ID as the difference from the one before. A restart point gives what a
// reader would know after so many entries, so that it can begin there.
type table []byte

const (
	tableHeaderSize = 16
	restartSize     = 20
	restartEvery    = 16
	// maxRecords keeps a table quick to load, and within maxTableSize.
	maxRecords   = 8192
	maxEntrySize = 2*binary.MaxVarintLen32 + binary.MaxVarintLen64
	maxTableSize = tableHeaderSize + maxRecords/restartEvery*restartSize + maxRecords*maxEntrySize
)

func (t table) size() int     { return int(order.Uint32(t)) }
func (t table) dataSize() int { return int(order.Uint32(t[4:])) }
func (t table) count() int    { return int(order.Uint32(t[8:])) }

// salt is drawn at random for each extent, and mixed into its records'
// checksums. That ties them to this table: no older contents of the same place fit.
func (t table) salt() uint32 { return order.Uint32(t[12:]) }

func (t table) restarts() int { return (t.count() + restartEvery - 1) / restartEvery }

// wellFormed reports whether the other methods stay within t.
func (t table) wellFormed() bool {
	return len(t) >= tableHeaderSize && t.size() == len(t) && t.count() > 0 && t.count() <= maxRecords &&
		tableHeaderSize+t.restarts()*restartSize <= len(t)
}

// A slot is a record's place in its extent.
type slot struct {
	id     ID
	index  int
	offset int // from the end of the table
	size   int // with the checksum
}

// A tableCursor walks a table. It starts before the record that next moves to.
type tableCursor struct {
	slot
	entries         decoder
	count, dataSize int
}

func (t table) start() tableCursor { return t.restart(0) }

// first returns the ID of the first record.
func (t table) first() ID {
	c := t.start()
	c.next()
	return c.id
}

func (t table) restart(i int) tableCursor {
	point, entries := t[tableHeaderSize+i*restartSize:], t[tableHeaderSize+t.restarts()*restartSize:]
	return tableCursor{
		slot:    slot{id: restartID(point), index: i*restartEvery - 1, offset: int(order.Uint32(point[16:]))},
		entries: decoder(entries[min(int(order.Uint32(point[12:])), len(entries)):]),
		count:   t.count(), dataSize: t.dataSize(),
	}
}

func restartID(point []byte) ID { return ID{order.Uint64(point), order.Uint32(point[8:])} }

// seek returns a cursor on the first record at or after id. It is quickest if about guess records come before that.
func (t table) seek(id ID, guess int) (c tableCursor, ok bool) {
	reaches := func(i int) bool { return restartID(t[tableHeaderSize+i*restartSize:]).Compare(id) >= 0 }
	low := min(guess/restartEvery, t.restarts()-1)
	high := low + 1
	for step := 1; low > 0 && reaches(low); step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 1; high < t.restarts() && !reaches(high); step *= 2 {
		low, high = high, min(high+step, t.restarts())
	}
	low += sort.Search(high-low-1, func(i int) bool { return reaches(low + 1 + i) })
	for c = t.restart(low); c.next(); {
		if c.id.Compare(id) >= 0 {
			return c, true
		}
	}
	return c, false
}

// next moves to the next record, and reports whether there is one.
func (c *tableCursor) next() bool {
	if c.index+1 >= c.count {
		return false
	}
	sizeAndFlag := c.entries.uint()
	c.index, c.offset, c.size = c.index+1, c.offset+c.size, int(uint32(sizeAndFlag>>1))+checksumSize
	c.id = ID{Major: c.id.Major + c.entries.uint()}
	if sizeAndFlag&1 != 0 {
		c.id.Minor = uint32(c.entries.uint())
	}
	return c.offset+c.size <= c.dataSize
}

// A tableBuilder makes a table. Leaving records out never makes one longer.
type tableBuilder struct {
	restarts, entries []byte
	first, last       ID
	count, dataSize   int
}

func (b *tableBuilder) reset() { *b = tableBuilder{restarts: b.restarts[:0], entries: b.entries[:0]} }

// add takes the next record, whose size includes its checksum.
func (b *tableBuilder) add(id ID, size int) {
	if b.count == 0 {
		b.first = id
	}
	if b.count%restartEvery == 0 {
		b.restarts = order.AppendUint32(order.AppendUint64(b.restarts, b.last.Major), b.last.Minor)
		b.restarts = order.AppendUint32(order.AppendUint32(b.restarts, uint32(len(b.entries))), uint32(b.dataSize))
	}
	hasMinor := min(uint64(id.Minor), 1)
	b.entries = binary.AppendUvarint(b.entries, uint64(size-checksumSize)<<1|hasMinor)
	b.entries = binary.AppendUvarint(b.entries, id.Major-b.last.Major)
	if id.Minor != 0 {
		b.entries = binary.AppendUvarint(b.entries, uint64(id.Minor))
	}
	b.last, b.count, b.dataSize = id, b.count+1, b.dataSize+size
}

func (b *tableBuilder) size() int { return tableHeaderSize + len(b.restarts) + len(b.entries) }

// fill writes the table into t, and zeros into any room that is left.
func (b *tableBuilder) fill(t table, salt uint32) {
	for i, field := range []uint32{uint32(len(t)), uint32(b.dataSize), uint32(b.count), salt} {
		order.PutUint32(t[4*i:], field)
	}
	rest := t[tableHeaderSize:]
	rest = rest[copy(rest, b.restarts):]
	clear(rest[copy(rest, b.entries):])
}
