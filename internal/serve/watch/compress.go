package watch

import (
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compress"
)

// compressedMark begins a frame that holds an excerpt compressed with S2. No protobuf message begins so.
const compressedMark = 0

// A CompressingLine is a lender's Line on which some excerpts are worth compressing.
type CompressingLine interface {
	Line
	// Compresses decides on one excerpt. It is called concurrently.
	Compresses(size int) bool
}

// compressExcerpt takes over an excerpt, and returns its frame.
func compressExcerpt(excerpt []byte) []byte {
	frame := compress.S2(peer.Borrow, []byte{compressedMark}, excerpt)
	if len(frame) >= len(excerpt) {
		frame, excerpt = excerpt, frame
	}
	peer.Return(excerpt)
	return frame
}

// decompressExcerpt takes over a frame, and returns its excerpt.
func decompressExcerpt(frame []byte) ([]byte, error) {
	if len(frame) == 0 || frame[0] != compressedMark {
		return frame, nil
	}
	defer peer.Return(frame)
	excerpt, err := compress.FromS2(peer.Borrow, frame[1:], largeExcerpt)
	if err != nil {
		return nil, errBadExcerpt
	}
	return excerpt, nil
}
