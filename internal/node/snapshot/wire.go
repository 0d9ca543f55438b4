package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/swapline/swapline/internal/storage/backend"
)

const protocolVersion = 1

var (
	// ErrCorrupt means that what arrived is not a whole and intact snapshot. It
	// says nothing about the receiver's own disk.
	ErrCorrupt = errors.New("the snapshot stream is corrupt")
	// ErrRefused means that the donor could not or would not send its file.
	ErrRefused = errors.New("the sender refused")
	// ErrBusy is the refusal of a donor that is sending to enough replicas.
	ErrBusy = errors.New("the sender is busy with other snapshots")
)

// A kind says what a frame's body is.
type kind uint8

const (
	requestFrame kind = iota + 1 // a request
	offerFrame                   // an offer
	rawFrame                     // bytes of the file, at the frame's offset
	packedFrame                  // the same, as one S2 block
	endFrame                     // nothing: the file is complete and sound, or its receiver wants no more
	waitFrame                    // nothing: the donor is flushing, or the receiver is reading
	busyFrame                    // nothing: ErrBusy
	refusalFrame                 // the reason, as text
	outlineFrame                 // the outline of the extent at the frame's offset, only for a receiver that holds records
)

type request struct {
	Version  uint32
	MinIndex uint64
	Resume   resumption
	// Held lets the donor send outlines. The third release neither sends nor reads it.
	Held backend.Held
}

type offer struct {
	Mark      backend.Mark
	DonorTerm uint64
	Size      int64
	Resume    resumption
}

// A resumption ends a request and an offer. Cluster version 1 neither sends nor reads it.
type resumption struct {
	Able   bool
	Ticket uint64 // in a request, that of an earlier offer, or zero
	Offset int64  // where the pieces start
}

type frame struct {
	kind   kind
	offset int64
	body   []byte
}

// A frame on the wire is checksum u32, kind u8, length u32, offset u64 and the
// body. The checksum covers all that follows it.
const headerSize = 17

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// encode returns the frame whose body is a request or an offer.
func encode[T request | offer](k kind, message T) frame {
	body, _ := binary.Append(nil, order, message) // fails only for types of no fixed size
	return frame{kind: k, body: body}
}

func decode[T request | offer](f frame, want kind) (message T, err error) {
	body := f.body
	if missing := binary.Size(message) - len(body); missing == binary.Size(resumption{}) || want == requestFrame && missing == binary.Size(backend.Held{}) {
		body = slices.Concat(body, make([]byte, missing))
	}
	if _, err := binary.Decode(body, order, &message); err != nil || f.kind != want {
		return message, fmt.Errorf("%w: expected a frame of kind %d, got %d bytes of kind %d", ErrCorrupt, want, len(f.body), f.kind)
	}
	return message, nil
}

func (f frame) header() []byte {
	header := make([]byte, headerSize)
	header[4] = byte(f.kind)
	order.PutUint32(header[5:], uint32(len(f.body)))
	order.PutUint64(header[9:], uint64(f.offset))
	order.PutUint32(header, crc32.Update(crc32.Checksum(header[4:], castagnoli), castagnoli, f.body))
	return header
}

// readFrame reads a frame whose body fits in buffer, and leaves the body there.
func readFrame(r io.Reader, buffer []byte) (frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	length := int(order.Uint32(header[5:]))
	if length > len(buffer) {
		return frame{}, fmt.Errorf("%w: a frame of %d bytes", ErrCorrupt, length)
	}
	f := frame{kind: kind(header[4]), offset: int64(order.Uint64(header[9:])), body: buffer[:length]}
	if _, err := io.ReadFull(r, f.body); err != nil {
		return frame{}, err
	}
	if [headerSize]byte(f.header()) != header {
		return frame{}, fmt.Errorf("%w: a frame fails its checksum", ErrCorrupt)
	}
	return f, nil
}
