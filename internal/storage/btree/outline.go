package btree

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// An outline stands for an extent of an image whose records another file holds too. It is a
// digest of the extent's bytes, and then its table. Records have the same IDs and bytes in
// every file, so the other file can fill it in. That file's checksums would only check it
// against itself: the digest is what shows that the result is the image's.
const (
	digestSize = 8
	// maxOutlined bounds the memory for filling in one outline.
	maxOutlined = 4 << 20
)

// ErrDiffers means that a file does not hold the records of an outline.
var ErrDiffers = errors.New("this file's records differ from the sender's")

// LastRecord returns the highest ID that a record of the file has ever had.
func (s *Snapshot) LastRecord() ID { return s.lastRecord }

// Outline appends to b the outline of piece, which Next has just returned. It returns nil
// unless that is a whole extent of records, none of which comes after last.
func (im *Image) Outline(b, piece []byte, last ID) []byte {
	e := im.repacked
	if e == nil || im.heap < recordHeap || int64(len(piece)) != e.liveBlocks() || len(piece) > maxOutlined {
		return nil
	}
	if im.table.last.Compare(last) > 0 {
		return nil
	}
	return append(order.AppendUint64(b, xxhash.Sum64(piece)), piece[:e.TableSize]...)
}

// Fill makes the extent that an outline stands for out of the snapshot's records, in room if that is large enough.
func (s *Snapshot) Fill(room, outline []byte) ([]byte, error) {
	t := table(outline[min(digestSize, len(outline)):])
	if !t.wellFormed() || len(t)+t.dataSize() > maxOutlined {
		return nil, fmt.Errorf("%w: the outline is malformed", ErrDiffers)
	}
	whole := append(slices.Grow(room[:0], wholeBlocks(len(t)+t.dataSize())), t...)
	var records recordCursor
	defer records.close()
	if err := records.open(&s.contents, t.first()); err != nil {
		return nil, err
	}
	wanted := t.start()
	for wanted.next() {
		r, err := records.pick(wanted.id)
		if err != nil {
			return nil, err
		}
		if r.data == nil || len(r.data)+checksumSize != wanted.size {
			return nil, fmt.Errorf("%w: record %d.%d is missing, or has another length",
				ErrDiffers, wanted.id.Major, wanted.id.Minor)
		}
		whole = order.AppendUint32(append(whole, r.data...), r.sum^t.salt())
	}
	whole = padded(whole)
	if xxhash.Sum64(whole) != order.Uint64(outline) {
		return nil, fmt.Errorf("%w: those up to %d.%d have another digest", ErrDiffers, wanted.id.Major, wanted.id.Minor)
	}
	return whole, nil
}
