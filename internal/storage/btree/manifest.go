package btree

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
)

// Trees is how many trees a file has. They are numbered from zero.
const Trees = 8

// A Label is the caller's note on a commit.
type Label [4]uint64

// contents is everything that one commit holds.
type contents struct {
	label      Label
	trees      [Trees]tree
	heaps      [heapCount]heap
	lastRecord ID     // the highest that has ever been stored
	lastPage   uint64 // the same, for the serial numbers of pages
}

// A manifest is the stored form of contents: this header, then for each extent
// its descriptor and any bitmap of dead records, and then a checksum.
type manifestHeader struct {
	Stamp      uint64
	Label      Label
	LastRecord ID
	LastPage   uint64
	Trees      [Trees]storedTree
	Extents    [heapCount]uint32
}

type storedTree struct {
	Height uint8
	Top    [maxChildSize]byte
}

const descriptorSize = 44

var manifestHeaderSize = binary.Size(manifestHeader{})

func (c *contents) appendManifest(b []byte, stamp uint64) []byte {
	header := manifestHeader{Stamp: stamp, Label: c.label, LastRecord: c.lastRecord, LastPage: c.lastPage}
	for i, t := range c.trees {
		header.Trees[i].Height = uint8(t.height)
		t.top.append(header.Trees[i].Top[:0])
	}
	for i, h := range c.heaps {
		header.Extents[i] = uint32(len(h.extents))
	}
	b, _ = binary.Append(b, order, header) // fails only for types of no fixed size
	for _, h := range c.heaps {
		for _, e := range h.extents {
			b = append(e.append(b), e.dead...)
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

// readManifest returns the checked manifest that a root names, without its checksum.
func readManifest(device io.ReaderAt, r root, fileSize int64) ([]byte, error) {
	if r.ManifestSize < int64(manifestHeaderSize+checksumSize) || r.ManifestOffset < rootsSize || r.ManifestSize > fileSize-r.ManifestOffset {
		return nil, damaged("the file is truncated")
	}
	raw := make([]byte, r.ManifestSize)
	if err := readAt(device, raw, r.ManifestOffset); err != nil {
		return nil, err
	}
	body := raw[:len(raw)-checksumSize]
	if checksum(body) != order.Uint32(raw[len(body):]) || order.Uint64(body) != r.Stamp {
		return nil, damaged("the manifest fails its checksum")
	}
	return body, nil
}

// decodeManifest fills c, whose heaps must be empty.
func (c *contents) decodeManifest(raw []byte, fileSize int64) error {
	var header manifestHeader
	_, _ = binary.Decode(raw, order, &header) // readManifest has checked the length
	raw = raw[manifestHeaderSize:]
	c.label, c.lastRecord, c.lastPage = header.Label, header.LastRecord, header.LastPage
	for i, t := range header.Trees {
		c.trees[i] = tree{height: int(t.Height), top: decodeChild(t.Top[:])}
	}
	malformed := damaged("the manifest is malformed")
	for i, count := range header.Extents {
		h, last := &c.heaps[i], ID{}
		for range count {
			if len(raw) < descriptorSize {
				return malformed
			}
			e := &extent{descriptor: decodeDescriptor(raw)}
			if raw = raw[descriptorSize:]; e.LiveCount < e.Count && len(raw) >= bitmapSize(e.Count) {
				e.dead, raw = bytes.Clone(raw[:bitmapSize(e.Count)]), raw[bitmapSize(e.Count):]
			}
			if e.First.Compare(last) <= 0 || !e.plausible() {
				return malformed
			}
			if e.run().size > fileSize-e.Offset {
				return damaged("the file is truncated")
			}
			h.extents, h.firsts, last = append(h.extents, e), append(h.firsts, e.First), e.First
		}
	}
	return nil
}

func (e *extent) plausible() bool {
	dead := 0
	for _, b := range e.dead {
		dead += bits.OnesCount8(b)
	}
	return e.Offset >= rootsSize && e.TableSize <= maxTableSize && e.LiveSize <= e.DataSize &&
		e.Count <= maxRecords && e.LiveCount > 0 && int(e.LiveCount)+dead == int(e.Count)
}
