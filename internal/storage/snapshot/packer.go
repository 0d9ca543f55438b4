package snapshot

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// packPeriod outlasts the bursts in which a socket takes bytes.
	packPeriod = 100 * time.Millisecond
	// A write that takes blockedAfter has waited for room in the socket.
	blockedAfter = 2 * time.Millisecond
	// mostEffort is the range of a packer's effort, either side of zero.
	mostEffort = 8
)

// A packer compresses as hard as there is time and reason to. S2 halves a piece for half of a
// transfer's CPU. Zstandard leaves a third, for three times that, which pays only if the link is the limit.
type packer struct {
	// effort is how many of every mostEffort pieces go as Zstandard or, if it is negative, raw. The rest go as S2.
	effort, pieces atomic.Int64
	// hungry is set while the receiver says that it mostly waits for bytes.
	hungry atomic.Bool
	// dense is made when it is first needed.
	dense     *zstd.Encoder
	makeDense sync.Once

	// The sink's own.
	began            time.Time // of this period
	starved, blocked time.Duration
}

// next returns the kind that the next piece should have.
func (p *packer) next() kind {
	switch phase, effort := p.pieces.Add(1)%mostEffort, p.effort.Load(); {
	case phase < -effort:
		return rawFrame
	case phase < effort:
		return denseFrame
	}
	return packedFrame
}

// pack compresses a raw frame, if there is time and that makes it shorter.
func (p *packer) pack(f frame, scratch *[]byte) (frame, error) {
	if f.kind != rawFrame {
		return f, nil
	}
	as := p.next()
	switch as {
	case packedFrame:
		*scratch = s2.Encode((*scratch)[:cap(*scratch)], f.body)
	case denseFrame:
		p.makeDense.Do(func() { // which fails only for bad options
			p.dense, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
				zstd.WithWindowSize(backend.MaxPiece), zstd.WithEncoderConcurrency(converters()), zstd.WithLowerEncoderMem(true))
		})
		*scratch = p.dense.EncodeAll(f.body, (*scratch)[:0])
	default:
		return f, nil
	}
	if len(*scratch) < len(f.body) {
		f.kind, f.body = as, *scratch
	}
	return f, nil
}

// note takes a piece that has been sent: how long the connection waited for it, and how long it took to write.
func (p *packer) note(starved, writing time.Duration, now time.Time) {
	if p.began.IsZero() {
		p.began = now
		return
	}
	if p.starved += starved; writing > blockedAfter {
		p.blocked += writing
	}
	period := now.Sub(p.began)
	if period < packPeriod {
		return
	}
	effort, most := p.effort.Load(), int64(0)
	if p.hungry.Load() {
		most = mostEffort
	}
	// A socket takes bytes in bursts, so a full link also has moments in which the pieces run out.
	if p.starved > max(period/4, 2*p.blocked) {
		effort -= 2
	} else if p.starved < max(period/8, p.blocked) {
		effort += int64(period / packPeriod) // a slow link makes long periods
	}
	p.effort.Store(min(max(effort, -mostEffort), most))
	p.began, p.starved, p.blocked = now, 0, 0
}

// pause ends the period without a verdict, since what is being sent is not for compressing.
func (p *packer) pause() { p.began, p.starved, p.blocked = time.Time{}, 0, 0 }

// An unpacker undoes a packer's work.
type unpacker struct {
	dense     *zstd.Decoder
	makeDense sync.Once
}

// unpack returns a piece of the file as a raw frame.
func (u *unpacker) unpack(f frame, scratch *[]byte) (frame, error) {
	var piece []byte
	var err error
	if f.kind != rawFrame && cap(*scratch) < backend.MaxPiece {
		*scratch = make([]byte, backend.MaxPiece)
	}
	switch f.kind {
	case rawFrame:
		piece = f.body
	case packedFrame:
		if size, _ := s2.DecodedLen(f.body); size <= backend.MaxPiece {
			piece, err = s2.Decode((*scratch)[:cap(*scratch)], f.body)
		}
	case denseFrame:
		u.makeDense.Do(func() { // which fails only for bad options
			u.dense, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(backend.MaxPiece), zstd.WithDecoderConcurrency(converters()))
		})
		piece, err = u.dense.DecodeAll(f.body, (*scratch)[:0])
	default:
	}
	if err != nil || len(piece) == 0 {
		return f, fmt.Errorf("%w: a frame of kind %d is not a piece of the file", ErrCorrupt, f.kind)
	}
	return frame{rawFrame, f.offset, piece}, nil
}
