package snapshot

import (
	"fmt"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compress"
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
	if block := compress.S2(compress.Reusing(scratch), nil, f.body); len(block) < len(f.body) {
		f.body = block
	} else {
		f.kind = rawFrame
	}
	return f, nil
}

// unpack returns a packed piece of the file as a raw frame.
func unpack(f frame, scratch *[]byte) (frame, error) {
	if f.kind == packedFrame {
		if piece, err := compress.FromS2(compress.Reusing(scratch), f.body, backend.MaxPiece); err == nil && len(piece) > 0 {
			return frame{kind: rawFrame, offset: f.offset, body: piece}, nil
		}
	}
	return f, fmt.Errorf("%w: a frame of kind %d is not a piece of the file", ErrCorrupt, f.kind)
}
