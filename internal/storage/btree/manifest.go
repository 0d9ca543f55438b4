package btree

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
)

// Trees is how many trees a file has. They are numbered from zero.
const Trees = 8

// A Label is the caller's note on a commit.
type Label [4]uint64

// contents is everything that one commit holds.
type contents struct {
	format     Format
	label      Label
	trees      [Trees]tree
	heaps      [heapCount]heap
	lastRecord ID     // the highest that has ever been stored
	lastPage   uint64 // the same, for the serial numbers of pages
	// leavesFit says that the cache has room for all the leaves, beside the rest. It is not stored.
	leavesFit bool
}

// A manifest is the stored form of contents: this header, each heap's number of extents,
// for each extent its descriptor and any bitmap of dead records, and then a checksum.
//
// In a short manifest, each extent begins with its place in the last whole one, counted from one.
// Only if that is zero does the rest follow. See shorten.go.
type manifestHeader struct {
	Stamp      uint64
	Label      Label
	LastRecord ID
	LastPage   uint64
	Trees      [Trees]storedTree
}

type storedTree struct {
	Height uint8
	Top    [maxTopSize]byte
}

const descriptorSize = 44

var manifestHeaderSize = binary.Size(manifestHeader{})

// heaps returns how many a file of this format has.
func (f Format) heaps() int {
	if f == OldestFormat {
		return briefHeap
	}
	return heapCount
}

// emptyManifestSize is that of a manifest with no extents.
func (f Format) emptyManifestSize() int64 {
	return int64(manifestHeaderSize + 4*f.heaps() + checksumSize)
}

// A manifestRef names a manifest. Its stamp is drawn at random, and repeated there.
type manifestRef struct {
	Stamp        uint64
	Offset, Size int64
}

func (m manifestRef) run() run { return run{m.Offset, int64(wholeBlocks(int(m.Size)))} }

func (c *contents) appendManifest(b []byte, stamp uint64, short bool) []byte {
	header := manifestHeader{Stamp: stamp, Label: c.label, LastRecord: c.lastRecord, LastPage: c.lastPage}
	for i, t := range c.trees {
		header.Trees[i].Height = uint8(t.height)
		t.top.append(header.Trees[i].Top[:0])
	}
	b, _ = binary.Append(b, order, header) // fails only for types of no fixed size
	for _, h := range c.heaps[:c.format.heaps()] {
		b = order.AppendUint32(b, uint32(len(h.extents)))
	}
	for _, h := range c.heaps {
		for _, e := range h.extents {
			if short {
				b = binary.AppendUvarint(b, uint64(e.listed))
			}
			if !short || e.listed == 0 {
				b = append(e.append(b), e.dead...)
			}
		}
	}
	return order.AppendUint32(b, checksum(b))
}

// append and decodeDescriptor spare every commit the cost of reflection.
func (d *descriptor) append(b []byte) []byte {
	b = order.AppendUint64(order.AppendUint32(order.AppendUint64(b, d.First.Major), d.First.Minor), uint64(d.Offset))
	for _, field := range [...]uint32{d.TableSize, d.DataSize, d.Count, d.TableSum, d.LiveSize, d.LiveCount} {
		b = order.AppendUint32(b, field)
	}
	return b
}

func decodeDescriptor(b []byte) descriptor {
	d := descriptor{First: ID{order.Uint64(b), order.Uint32(b[8:])}, Offset: int64(order.Uint64(b[12:]))}
	for i, field := range [...]*uint32{&d.TableSize, &d.DataSize, &d.Count, &d.TableSum, &d.LiveSize, &d.LiveCount} {
		*field = order.Uint32(b[20+4*i:])
	}
	return d
}

var errMalformedManifest = damaged("the manifest is malformed")

// read returns the checked manifest, without its checksum.
func (m manifestRef) read(device io.ReaderAt, format Format, fileSize int64) ([]byte, error) {
	if m.Size < format.emptyManifestSize() || m.Offset < rootsSize || m.Size > fileSize-m.Offset {
		return nil, damaged("the file is truncated")
	}
	raw := make([]byte, m.Size)
	if err := readAt(device, raw, m.Offset); err != nil {
		return nil, err
	}
	body := raw[:len(raw)-checksumSize]
	if checksum(body) != order.Uint32(raw[len(body):]) || order.Uint64(body) != m.Stamp {
		return nil, damaged("the manifest fails its checksum")
	}
	return body, nil
}

// load fills c, whose heaps must be empty, with the commit that a root names.
func (c *contents) load(device io.ReaderAt, r root, fileSize int64) error {
	c.format = r.Version
	var base []*extent
	if r.Base.Size != 0 {
		var whole contents
		if err := whole.load(device, root{Version: r.Version, Manifest: r.Base}, fileSize); err != nil {
			return err
		}
		base = slices.Collect(extentsOf(whole.heaps[:]))
	}
	raw, err := r.Manifest.read(device, r.Version, fileSize)
	if err != nil {
		return err
	}
	var header manifestHeader
	_, _ = binary.Decode(raw, order, &header) // read has checked the length
	c.label, c.lastRecord, c.lastPage = header.Label, header.LastRecord, header.LastPage
	for i, t := range header.Trees {
		c.trees[i] = tree{height: int(t.Height), top: decodeChild(t.Top[:])}
	}
	counts := raw[manifestHeaderSize:]
	list := extentList{rest: counts[4*c.format.heaps():], short: r.Base.Size != 0, base: base}
	for i := range c.format.heaps() {
		h, last := &c.heaps[i], ID{}
		for range order.Uint32(counts[4*i:]) {
			e := list.next()
			if e == nil || e.First.Compare(last) <= 0 || !e.plausible() {
				return errMalformedManifest
			}
			h.extents, h.firsts, last = append(h.extents, e), append(h.firsts, e.First), e.First
		}
	}
	return nil
}

// An extentList reads the extents of a manifest.
type extentList struct {
	rest  decoder
	short bool
	base  []*extent
}

// next returns nil if the list is malformed.
func (l *extentList) next() *extent {
	if l.short {
		listed := l.rest.uint()
		if listed > uint64(len(l.base)) {
			return nil
		}
		if listed > 0 {
			return l.base[listed-1]
		}
	}
	if len(l.rest) < descriptorSize {
		return nil
	}
	e := &extent{descriptor: decodeDescriptor(l.rest)}
	l.rest = l.rest[descriptorSize:]
	if size := bitmapSize(e.Count); e.LiveCount < e.Count && len(l.rest) >= size {
		e.dead, l.rest = bytes.Clone(l.rest[:size]), l.rest[size:]
	}
	return e
}

func (e *extent) plausible() bool {
	dead := 0
	for _, b := range e.dead {
		dead += bits.OnesCount8(b)
	}
	return e.Offset >= rootsSize && e.TableSize <= maxTableSize && e.LiveSize <= e.DataSize &&
		e.Count <= maxRecords && e.LiveCount > 0 && int(e.LiveCount)+dead == int(e.Count)
}
