package watch

import (
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compress"
)

// packedMark begins a frame that holds an excerpt compressed with S2. No protobuf message begins so.
const packedMark = 0

// A PackingLine is a lender's Line on which some excerpts are worth compressing.
type PackingLine interface {
	Line
	// Packs decides on one excerpt. It is called concurrently.
	Packs(size int) bool
}

// pack takes over an excerpt, and returns its frame.
func pack(excerpt []byte) []byte {
	frame := compress.S2(peer.Borrow, []byte{packedMark}, excerpt)
	if len(frame) >= len(excerpt) {
		frame, excerpt = excerpt, frame
	}
	peer.Return(excerpt)
	return frame
}

// unpack takes over a frame, and returns its excerpt.
func unpack(frame []byte) ([]byte, error) {
	if len(frame) == 0 || frame[0] != packedMark {
		return frame, nil
	}
	defer peer.Return(frame)
	excerpt, err := compress.FromS2(peer.Borrow, frame[1:], largeExcerpt)
	if err != nil {
		return nil, errBadExcerpt
	}
	return excerpt, nil
}
