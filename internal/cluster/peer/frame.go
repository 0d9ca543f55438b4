package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// MaxFrame bounds what one frame can make its receiver allocate. It is far
// above the largest batch of log entries.
const MaxFrame = 64 << 20

// ErrBadFrame reports a frame that is too large or fails its checksum.
var ErrBadFrame = errors.New("bad frame")

// frameHeader holds the payload's length and then its CRC-32C, seeded with that
// length so that a run of zeros is no frame.
type frameHeader [8]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(payload []byte) uint32 {
	return crc32.Update(^uint32(len(payload)), castagnoli, payload)
}

// appendFrame appends one frame whose payload is head followed by body.
func appendFrame(to, head, body []byte) []byte {
	to = binary.LittleEndian.AppendUint32(to, uint32(len(head)+len(body)))
	sumAt := len(to)
	to = append(append(append(to, 0, 0, 0, 0), head...), body...)
	binary.LittleEndian.PutUint32(to[sumAt:], checksum(to[sumAt+4:]))
	return to
}

// readFrame returns the next payload in a fresh slice. header is scratch space.
func readFrame(r io.Reader, header *frameHeader, limit int) ([]byte, error) {
	return readFrameInto(func(size int) []byte { return make([]byte, size) }, r, header, limit)
}

func readFrameInto(room func(size int) []byte, r io.Reader, header *frameHeader, limit int) ([]byte, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[:4]))
	if size > limit {
		return nil, tooLarge(size, limit)
	}
	payload := room(size)[:size]
	if _, err := io.ReadFull(r, payload); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, err
	}
	if checksum(payload) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrBadFrame)
	}
	return payload, nil
}

func tooLarge(size, limit int) error {
	return fmt.Errorf("%w: %d bytes, over the limit of %d", ErrBadFrame, size, limit)
}
