package snapshot

import (
	"fmt"
	"net"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// packRate bytes a second take about a quarter of a processor to compress.
	packRate = 128 << 20
	// localPackRate is for loopback, where sending a byte costs a tenth of compressing it. The port may be a slow tunnel's.
	localPackRate = 64 << 20
)

// A packer picks the pieces to compress, within a share of the processors. So a slow
// link gets all of them compressed, and a quick one is filled up with raw ones.
type packer struct{ budget *rate.Limiter }

func newPacker(conn net.Conn) packer {
	perSecond := localPackRate
	if !peer.OnLoopback(conn) {
		perSecond = packRate * cores.Most()
	}
	// The burst is for what a socket takes at once.
	return packer{rate.NewLimiter(rate.Limit(perSecond), perSecond/4)}
}

// kindFor returns the kind of frame that a piece should become.
func (p packer) kindFor(piece []byte) kind {
	if p.budget.AllowN(time.Now(), len(piece)) {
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
