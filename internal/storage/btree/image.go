package btree

import (
	"io"
	"slices"
)

// An Image is a snapshot as a file of its own: the roots, then every extent
// without its dead records, back to back, and then the manifest. Its bytes depend
// only on the snapshot, and are made piece by piece from the snapshot's file.
// Each record is checked on the way, and keeps its checksum.
type Image struct {
	snapshot *Snapshot
	root     root
	copy     contents // whose extents are those that have been passed
	skipTo   int64

	offset      int64   // of the next piece
	heap, place int     // of the next extent
	repacked    *extent // the last piece, if that was an extent
	table       tableBuilder
	buffer      buffer
}

// ImageSize returns the length of the snapshot's image.
func (s *Snapshot) ImageSize() int64 { return s.imageRoot().Manifest.run().end() }

func (s *Snapshot) imageRoot() root {
	r := root{Version: s.format, IsImage: true, Commit: s.root.Commit}
	r.Manifest = manifestRef{Stamp: s.root.Manifest.Stamp, Offset: rootsSize, Size: s.format.emptyManifestSize()}
	for _, h := range s.heaps {
		for _, e := range h.extents {
			r.Manifest.Offset += e.liveBlocks()
			r.Manifest.Size += descriptorSize
		}
	}
	return r
}

// Image starts to read the snapshot's image at an offset.
func (s *Snapshot) Image(from int64) *Image {
	im := &Image{snapshot: s, root: s.imageRoot(), copy: s.contents, skipTo: from}
	im.copy.heaps = [heapCount]heap{}
	return im
}

// Next returns the next piece, which is valid until the next call, or io.EOF.
// The snapshot must be open during the call.
func (im *Image) Next() ([]byte, error) {
	for {
		start := im.offset
		piece, err := im.advance()
		if err != nil || im.offset > im.skipTo {
			return piece[min(max(im.skipTo-start, 0), int64(len(piece))):], err
		}
	}
}

// advance moves past the next piece. It may return none if that is skipped.
func (im *Image) advance() (piece []byte, err error) {
	heaps := &im.snapshot.heaps
	for im.heap < heapCount && im.place == len(heaps[im.heap].extents) {
		im.heap, im.place = im.heap+1, 0
	}
	switch im.repacked = nil; {
	case im.offset == 0:
		piece = slices.Repeat(im.root.encode(), rootCopies)
	case im.heap < heapCount:
		im.repacked, im.place = heaps[im.heap].extents[im.place], im.place+1
		return im.repack(im.repacked)
	case im.offset == im.root.Manifest.Offset:
		piece = padded(im.copy.appendManifest(nil, im.root.Manifest.Stamp, false))
	default:
		return nil, io.EOF
	}
	im.offset += int64(len(piece))
	return piece, nil
}

// repack returns an extent without its dead records. The table keeps its
// length, so that the image's layout follows from the manifest alone.
func (im *Image) repack(e *extent) (whole []byte, err error) {
	im.table.reset()
	size := wholeBlocks(int(e.live()))
	if im.offset+int64(size) <= im.skipTo {
		whole, err = im.listLive(e)
	} else {
		whole, err = im.closeUp(e)
	}
	if err != nil {
		return nil, err
	}
	t := table(whole[:e.TableSize])
	if im.table.size() > len(t) || im.table.count != int(e.LiveCount) {
		return nil, damaged("the extent at offset %d has a bad table", e.Offset)
	}
	im.table.fill(t, t.salt())
	h := &im.copy.heaps[im.heap]
	h.extents = append(h.extents, &extent{descriptor: describe(t, im.offset)})
	im.offset += int64(size)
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

// listLive reads only the table of an extent that is skipped, which the manifest needs all the same.
func (im *Image) listLive(e *extent) ([]byte, error) {
	t, err := im.snapshot.source().table(e)
	if err != nil {
		return nil, err
	}
	for c := t.start(); c.next(); {
		if !e.dead.has(c.index) {
			im.table.add(c.id, c.size)
		}
	}
	return slices.Clone(t), nil
}
