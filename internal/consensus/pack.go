package consensus

// A leader sends every write to each follower, which is most of what its link
// carries. So it compresses each run of entries, once for all of them. A packed
// frame holds the length of the message without its entries, that message, and
// then the entries under zstd.

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/peer"
)

const (
	// leastPacked is about one packet: below it there is none to save.
	leastPacked = 2 << 10
	// packRate bounds the bytes packed each second. Packing holds raft's lock, and
	// this is about a sixth of its time. Entries beyond it go as they are.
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

// unpacks reports whether the peer may be sent packed entries. The inlet may be nil.
func (in *inlet) unpacks() bool { return in != nil && in.hello.Unpacks && !in.conn.Encrypted() }

// worthPacking reports whether that is also worth holding raft's lock for.
func (in *inlet) worthPacking() bool { return in.unpacks() && !peer.OnLoopback(in.conn) }

// packer packs one body, and remembers the result until it is told to forget.
type packer struct {
	budget *rate.Limiter
	tried  bool
	packed []byte
}

func (p *packer) forget() { p.tried, p.packed = false, p.packed[:0] }

// pack returns nil if the body should go as it is.
func (p *packer) pack(body []byte) []byte {
	if p.budget == nil {
		p.budget = rate.NewLimiter(packRate, mostPacked)
	}
	if !p.tried && len(body) >= leastPacked && p.budget.AllowN(time.Now(), len(body)) {
		p.packed = compressor().EncodeAll(body, p.packed)
	}
	if p.tried = true; len(p.packed) == 0 || len(p.packed) > len(body)*7/8 {
		return nil
	}
	return p.packed
}

// packedHead returns what precedes the packed entries of a message.
func packedHead(message []byte) []byte {
	head := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(message)), framePacked)
	return append(binary.AppendUvarint(head, uint64(len(message))), message...)
}

// unpack returns the plain frame for the body of a packed one, or nil if that is
// malformed. The caller may give the frame to peer.Return.
func unpack(body []byte) []byte {
	size, n := binary.Uvarint(body)
	if n <= 0 || size > uint64(len(body)-n) {
		return nil
	}
	message, packed := body[n:n+int(size)], body[n+int(size):]
	var header zstd.Header
	if header.Decode(packed) != nil || header.FrameContentSize > mostPacked {
		return nil
	}
	frame := peer.Borrow(1 + len(message) + int(header.FrameContentSize) + unpackSlack)[:0]
	frame, err := decompressor().DecodeAll(packed, append(append(frame, frameMessage), message...))
	if err != nil {
		return nil
	}
	return frame
}

// A Packer packs entries for read replicas, within the same limits. One goroutine may use it at a time.
type Packer struct{ packer packer }

// Pack appends to b the packed form of an encoded message of entries, or reports that it should go as it is.
func (p *Packer) Pack(b, message []byte) ([]byte, bool) {
	p.packer.forget()
	packed := p.packer.pack(message)
	return append(binary.AppendUvarint(b, 0), packed...), packed != nil
}

// UnpackEntries reverses Pack. It returns nil if that is impossible.
func UnpackEntries(packed []byte) []*raftpb.Entry {
	frame := unpack(packed)
	defer peer.Return(frame)
	var m raftpb.Message
	if frame == nil || proto.Unmarshal(frame[1:], &m) != nil {
		return nil
	}
	return m.Entries
}
