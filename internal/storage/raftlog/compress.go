package raftlog

import "github.com/swapline/swapline/internal/compress"

// Frames are large when the load is heavy or the disk is slow, which is when bytes count. So only those are
// compressed, with S2: it halves configuration text at 700 MB/s. See journal/decisions/storage/sharing-the-disk.md.
const (
	leastCompressed = 16 << 10
	// mostCompressed bounds the memory for one frame.
	mostCompressed = 2 << 20
	// A frame must shrink by one part in leastSavedShare. Encrypted values do not shrink at all, but the keys and
	// stamps around them are a tenth of Kubernetes' log, and cost 0.5 µs a write to pack.
	leastSavedShare = 16
	// compressRest is how many frames go as they are after one that would not shrink.
	compressRest = 15
	// The log shrinks at most mostShrink times, since only later writes push a purged value out of its files.
	mostShrink = 4
)

// A compressor compresses the entries of frames.
type compressor struct {
	buf     []byte
	resting int
	excess  int // bytes that were saved beyond mostShrink
}

// compress returns the compressed form of a frame's entries, which is valid until the next call, or nil if they should go as they are.
func (p *compressor) compress(entries []byte) []byte {
	if p == nil || len(entries) < leastCompressed || len(entries) > mostCompressed {
		return nil
	}
	if p.resting > 0 {
		p.resting--
		return nil
	}
	buf := p.buf
	compressed := compress.S2(compress.Reusing(&buf), nil, entries)
	if cap(compressed) <= writeBytes {
		p.buf = compressed
	}
	if len(compressed) > len(entries)-len(entries)/leastSavedShare {
		p.resting = compressRest
		return nil
	}
	p.excess = max(p.excess+len(entries)/mostShrink-len(compressed), 0)
	if saved := len(entries) - len(compressed); p.excess >= saved {
		p.excess -= saved
		return nil
	}
	return compressed
}

// decompress returns a decoder of a decoded frame's entries.
func (f *frame) decompress() decoder {
	if f.flags&flagCompressed == 0 {
		return decoder{rest: f.entries}
	}
	size := len(f.entries) + int(f.saved)
	entries, err := compress.FromS2(func(size int) []byte { return make([]byte, size) }, f.entries, size)
	if err != nil || len(entries) != size {
		return decoder{failed: true}
	}
	return decoder{rest: entries}
}
