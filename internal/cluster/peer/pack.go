package peer

// Entries are most of what a link between replicas carries, so those who send
// the same run to several peers compress it once for all of them.

import (
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/time/rate"
)

const (
	// LeastPacked is about one packet: below it there is none to save.
	LeastPacked = 2 << 10
	// packRate bounds the bytes packed each second. A leader holds raft's lock
	// meanwhile, and this is about a sixth of its time. The rest go as they are.
	packRate = 24 << 20
	// mostPacked leaves out an entry that would hold the lock for over 13 ms.
	mostPacked = 2 << 20
	packWindow = 128 << 10
	// unpackSlack lets the decoder copy in whole words.
	unpackSlack = 64
)

// The coders are made on first use, since an idle replica should stay small. Their options are valid.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(packWindow),
			zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2)) // for the leader and a refill
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*mostPacked), zstd.WithDecoderConcurrency(2))
		return d
	})
)

// A Packer compresses within a budget of time. One goroutine may use it at a time.
type Packer struct{ budget *rate.Limiter }

// Pack appends the packed form of body to b. If body should go as it is, it returns b and false.
func (p *Packer) Pack(b, body []byte) ([]byte, bool) {
	if p.budget == nil {
		p.budget = rate.NewLimiter(packRate, mostPacked)
	}
	if len(body) < LeastPacked || !p.budget.AllowN(time.Now(), len(body)) {
		return b, false
	}
	packed := compressor().EncodeAll(body, b)
	if len(packed)-len(b) > len(body)*7/8 {
		return packed[:len(b)], false
	}
	return packed, true
}

// Unpack returns head and then what was packed, or nil if that is malformed.
// The caller may give the result to Return.
func Unpack(head, packed []byte) []byte {
	var header zstd.Header
	if header.Decode(packed) != nil || header.FrameContentSize > mostPacked {
		return nil
	}
	frame := Borrow(len(head) + int(header.FrameContentSize) + unpackSlack)[:0]
	frame, err := decompressor().DecodeAll(packed, append(frame, head...))
	if err != nil {
		return nil
	}
	return frame
}
