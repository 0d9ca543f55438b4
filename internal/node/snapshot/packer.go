package snapshot

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/storage/backend"
)

// kindFor returns the kind of frame that a piece should become.
func kindFor(piece []byte, budget *peer.BulkBudget) kind {
	if budget.Allows(len(piece)) {
		return packedFrame
	}
	return rawFrame
}

// pack compresses the body of a frame that is to be packed, or makes the frame raw if that is no shorter.
func pack(f frame, scratch *[]byte) (frame, error) {
	if f.kind != packedFrame {
		return f, nil
	}
	if *scratch = s2.Encode((*scratch)[:cap(*scratch)], f.body); len(*scratch) < len(f.body) {
		f.body = *scratch
	} else {
		f.kind = rawFrame
	}
	return f, nil
}

// unpack returns a packed piece of the file as a raw frame.
func unpack(f frame, scratch *[]byte) (frame, error) {
	if size, err := s2.DecodedLen(f.body); f.kind == packedFrame && err == nil && size > 0 && size <= backend.MaxPiece {
		if *scratch, err = s2.Decode((*scratch)[:cap(*scratch)], f.body); err == nil {
			return frame{kind: rawFrame, offset: f.offset, body: *scratch}, nil
		}
	}
	return f, fmt.Errorf("%w: a frame of kind %d is not a piece of the file", ErrCorrupt, f.kind)
}
