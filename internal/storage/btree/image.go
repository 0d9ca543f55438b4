package btree

import (
	"io"
	"slices"
	"sort"
)

// An Image is a snapshot as a file of its own: the roots, then every extent
// without its dead records, back to back, and then the manifest. Its bytes depend
// only on the snapshot, and are made piece by piece from the snapshot's file.
// Each record is checked on the way, and keeps its checksum.
type Image struct {
	snapshot *Snapshot
	root     root
	parts    []part   // never changed
	copy     contents // whose extents are those that have been made so far
	made     int      // how many those are

	next   int // the place in parts of the next piece: -1 for the roots, and past the end for the manifest
	skipTo int64
	table  tableBuilder
	buffer buffer
}

// A part is an extent of the snapshot, and where its copy lies in the image.
type part struct {
	*extent
	heap       int
	start, end int64
}

// ImageSize returns the length of the snapshot's image.
func (s *Snapshot) ImageSize() int64 { return s.imageRoot().manifestRun().end() }

func (s *Snapshot) imageRoot() root {
	r := root{IsImage: true, Commit: s.root.Commit, Stamp: s.root.Stamp, ManifestOffset: rootsSize}
	r.ManifestSize = int64(manifestHeaderSize + checksumSize)
	for _, h := range s.heaps {
		for _, e := range h.extents {
			r.ManifestOffset += int64(wholeBlocks(int(e.live())))
			r.ManifestSize += descriptorSize
		}
	}
	return r
}

// Image starts to read the snapshot's image at an offset.
func (s *Snapshot) Image(from int64) *Image {
	im := &Image{snapshot: s, root: s.imageRoot(), copy: s.contents}
	im.copy.heaps = [heapCount]heap{}
	start := int64(rootsSize)
	for heap, h := range s.heaps {
		for _, e := range h.extents {
			end := start + int64(wholeBlocks(int(e.live())))
			im.parts, start = append(im.parts, part{e, heap, start, end}), end
		}
	}
	im.MoveTo(from)
	return im
}

// partAt returns the place of the first part that ends after an offset.
func (im *Image) partAt(offset int64) int {
	return sort.Search(len(im.parts), func(i int) bool { return im.parts[i].end > offset })
}

// MoveTo makes the next piece start at an offset, which must not be before one given to ReleaseBefore.
func (im *Image) MoveTo(offset int64) {
	// The manifest describes the copy of every extent, so each is made at least once.
	if im.skipTo, im.next = offset, min(im.partAt(offset), im.made); offset < rootsSize {
		im.next = -1
	}
}

// ReleaseBefore lets the file reuse the extents whose copies end at or before an
// offset, up to which the image must have been read. Nothing but this image may read
// the snapshot afterwards. It may be called while Next runs.
func (im *Image) ReleaseBefore(offset int64) {
	heap, first := recordHeap, pastAll
	if i := im.partAt(offset); i < len(im.parts) {
		heap, first = im.parts[i].heap, im.parts[i].First
	}
	for earlier := range heap {
		im.snapshot.narrow(earlier, pastAll)
	}
	im.snapshot.narrow(heap, first)
}

// Next returns the next piece, which is valid until the next call, or io.EOF.
// The snapshot must be open during the call.
func (im *Image) Next() (piece []byte, err error) {
	for {
		var start int64
		switch {
		case im.next < 0:
			piece = slices.Repeat(im.root.encode(), rootCopies)
		case im.next < len(im.parts):
			start = im.parts[im.next].start
			if piece, err = im.repack(im.parts[im.next]); err != nil {
				return nil, err
			}
		case im.next == len(im.parts):
			start, piece = im.root.ManifestOffset, padded(im.copy.appendManifest(nil, im.root.Stamp))
		default:
			return nil, io.EOF
		}
		if im.next++; start+int64(len(piece)) > im.skipTo {
			return piece[max(im.skipTo-start, 0):], nil
		}
	}
}

// repack returns an extent without its dead records. The table keeps its
// length, so that the image's layout follows from the manifest alone.
func (im *Image) repack(p part) ([]byte, error) {
	im.table.reset()
	whole, err := im.closeUp(p.extent)
	if err != nil {
		return nil, err
	}
	t := table(whole[:p.TableSize])
	if im.table.size() > len(t) || im.table.count != int(p.LiveCount) {
		return nil, damaged("the extent at offset %d has a bad table", p.Offset)
	}
	im.table.fill(t, t.salt())
	if h := &im.copy.heaps[p.heap]; im.next == im.made {
		h.extents, im.made = append(h.extents, &extent{descriptor: describe(t, p.start)}), im.made+1
	}
	return whole, nil
}

// closeUp reads an extent, and moves its live records together.
func (im *Image) closeUp(e *extent) ([]byte, error) {
	whole, err := e.readWhole(im.snapshot.source().device, &im.buffer)
	if err != nil {
		return nil, err
	}
	data := whole[e.TableSize:]
	err = e.eachLive(whole, func(s slot, _ record) error {
		if s.offset != im.table.dataSize {
			copy(data[im.table.dataSize:], data[s.offset:][:s.size])
		}
		im.table.add(s.id, s.size)
		return nil
	})
	return padded(whole[:e.live()]), err
}
