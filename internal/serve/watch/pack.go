package watch

import (
	"github.com/klauspost/compress/s2"

	"github.com/swapline/swapline/internal/cluster/peer"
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
	frame := append(peer.Borrow(1+s2.MaxEncodedLen(len(excerpt))), packedMark)
	if frame = frame[:1+len(s2.Encode(frame[1:cap(frame)], excerpt))]; len(frame) >= len(excerpt) {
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
	size, err := s2.DecodedLen(frame[1:])
	if err != nil || size > largeExcerpt {
		return nil, errBadExcerpt
	}
	return s2.Decode(peer.Borrow(size)[:size], frame[1:])
}
