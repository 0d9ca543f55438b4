// Package compress has the two codecs that replicas use. Each user decides when compressing is worth
// its time, and marks the result in its own format. A decoder never allocates more than its limit.
//
// S2 is for bulk, where speed counts: files, lent events and the log on disk. Zstandard
// is for entries on their way to peers, where one encoding saves bytes on several links.
package compress

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	// MostZstd is the most that one Zstandard frame may hold. More would keep a leader's raft lock for over 13 ms.
	MostZstd   = 2 << 20
	zstdWindow = 128 << 10
	// zstdSlack lets the decoder copy in whole words.
	zstdSlack = 64
)

var errTooLarge = errors.New("compressed data claims to be larger than its limit")

// A Buffer returns memory with room for so many bytes.
type Buffer func(size int) []byte

// Reusing returns a Buffer that keeps its memory in scratch, so each result is valid until the next.
func Reusing(scratch *[]byte) Buffer {
	return func(size int) []byte {
		if cap(*scratch) < size {
			*scratch = make([]byte, size)
		}
		return *scratch
	}
}

// S2 returns head, and then plain as one S2 block.
func S2(buffer Buffer, head, plain []byte) []byte {
	b := append(buffer(len(head) + s2.MaxEncodedLen(len(plain)))[:0], head...)
	return b[:len(head)+len(s2.Encode(b[len(head):cap(b)], plain))]
}

// FromS2 decodes a block that holds at most limit bytes.
func FromS2(buffer Buffer, block []byte, limit int) ([]byte, error) {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if size > limit {
		return nil, errTooLarge
	}
	return s2.Decode(buffer(size)[:size], block)
}

// The coders are made on first use, since an idle replica should stay small. Their options are valid.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstdWindow),
			zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2)) // for the leader, and for a follower's catch-up
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*MostZstd), zstd.WithDecoderConcurrency(2))
		return d
	})
)

// AppendZstd appends plain to b, as one Zstandard frame.
func AppendZstd(b, plain []byte) []byte { return encoder().EncodeAll(plain, b) }

// FromZstd returns head, and then what a frame holds.
func FromZstd(buffer Buffer, head, frame []byte) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(frame); err != nil {
		return nil, err
	}
	if header.FrameContentSize > MostZstd {
		return nil, errTooLarge
	}
	return decoder().DecodeAll(frame, append(buffer(len(head) + int(header.FrameContentSize) + zstdSlack)[:0], head...))
}
