package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
)

// A batch is one or more frames. A frame is a header, little-endian:
//
//	0  uint32  checksum of the rest of the header, the segment's salt and the offset
//	4  uint32  checksum of the body
//	8  uint32  length of the body
//	12 uint64  number of the batch
//
// and a body: the varints of [frame.numbers], a length and the note, and for
// each entry its type, a length and its data. A compressed frame has the bytes that
// this saved, and then the entries compressed. The header has a checksum of its
// own so that the length can be trusted when the body is torn. The salt keeps a
// client's value from passing for a header.
const frameHeaderSize = 20

// frameBytes ends a frame, so that a read from a big batch decodes little of it.
const frameBytes = 128 << 10

const (
	flagEndsBatch  = 1 << iota
	flagReset      // drops every earlier entry
	flagNote       // sets the note, perhaps to nothing
	flagCompressed // has its entries compressed
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

func checksum(p []byte) uint32 { return crc32.Checksum(p, castagnoli) }

// frame says: the entries after prev are these, and the state is this.
type frame struct {
	start, end int64 // where it lies in its segment
	batch      uint64

	flags   uint64
	prev    position
	count   uint64 // of entries
	term    uint64 // of every entry
	state   state
	note    []byte
	saved   int64  // bytes, by compressing
	entries []byte // as stored; set by decodeFrame only
	// fingerprints has each entry's, for the segment's summary. They are no part of the frame on disk.
	fingerprints []byte
}

const fingerprintSize = 4

// weight is the frame's size as if it were not compressed.
func (f *frame) weight() int64 { return f.end - f.start + f.saved }

func (f *frame) addFingerprint(data []byte) {
	if f.fingerprints == nil {
		f.fingerprints = make([]byte, 0, f.count*fingerprintSize)
	}
	index := f.prev.index + 1 + uint64(len(f.fingerprints)/fingerprintSize)
	f.fingerprints = le.AppendUint32(f.fingerprints, uint32(epoch.Fingerprint(index, data)))
}

// takeFingerprints puts the fingerprints of a decoded frame in place of its entries. It reports whether those were well formed.
func (f *frame) takeFingerprints() bool {
	d := f.decompress()
	for range f.count {
		d.number()
		f.addFingerprint(d.bytes())
	}
	f.entries = nil
	return !d.failed
}

// appendHead encodes the body up to the entries.
func (f *frame) appendHead(buf []byte) []byte {
	for _, n := range f.numbers() {
		buf = binary.AppendUvarint(buf, *n)
	}
	if buf = appendBytes(buf, f.note); f.flags&flagCompressed != 0 {
		buf = binary.AppendUvarint(buf, uint64(f.saved))
	}
	return buf
}

func (f *frame) decodeHead(d *decoder) {
	for _, n := range f.numbers() {
		*n = d.number()
	}
	if f.note = d.bytes(); f.flags&flagCompressed != 0 {
		f.saved = int64(min(d.number(), spanBytes+mostCompressed))
	}
}

// numbers lists the fields that open the body.
func (f *frame) numbers() [9]*uint64 {
	s := &f.state
	return [...]*uint64{&f.flags, &f.prev.index, &f.prev.term, &f.count, &f.term, &s.term, &s.vote, &s.commit, &s.counter}
}

// appendFrame encodes f with its entries, to lie at f.start, and sets f.end and the fingerprints. The compressor may be nil.
func (s *segment) appendFrame(buf []byte, f *frame, entries []*raftpb.Entry, p *compressor) []byte {
	at := len(buf)
	buf = f.appendHead(append(buf, make([]byte, frameHeaderSize)...))
	head := len(buf)
	for _, e := range entries {
		buf = binary.AppendUvarint(buf, uint64(e.GetType()))
		buf = appendBytes(buf, e.GetData())
		f.addFingerprint(e.GetData())
	}
	if compressed := p.compress(buf[head:]); compressed != nil {
		f.flags, f.saved = f.flags|flagCompressed, int64(len(buf)-head-len(compressed))
		buf = append(f.appendHead(buf[:at+frameHeaderSize]), compressed...)
	}
	s.sealFrame(buf[at:], f.start, f.batch)
	f.end = f.start + int64(len(buf)-at)
	return buf
}

// sealFrame fills in the header of a frame that will lie at the given offset.
func (s *segment) sealFrame(data []byte, at int64, batch uint64) {
	body := data[frameHeaderSize:]
	le.PutUint32(data[4:], checksum(body))
	le.PutUint32(data[8:], uint32(len(body)))
	le.PutUint64(data[12:], batch)
	le.PutUint32(data, s.headerSum(data, at))
}

func appendBytes(buf, p []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(p))), p...)
}

func (s *segment) headerSum(header []byte, at int64) uint32 {
	return crc32.Update(s.salt+uint32(at), castagnoli, header[4:frameHeaderSize])
}

// claimedBatch returns the batch number in what may or may not be a header.
func claimedBatch(header []byte) uint64 { return le.Uint64(header[12:]) }

// frameSize checks the header that opens data, which lies at the given offset,
// and returns the size of the whole frame.
func (s *segment) frameSize(data []byte, at int64) (size int64, ok bool) {
	if len(data) < frameHeaderSize || claimedBatch(data) == 0 || le.Uint32(data) != s.headerSum(data, at) {
		return 0, false
	}
	return frameHeaderSize + int64(le.Uint32(data[8:])), true
}

// decodeFrame checks and decodes the frame that opens data. It borrows data.
func (s *segment) decodeFrame(data []byte, at int64) (f frame, ok bool) {
	size, ok := s.frameSize(data, at)
	if !ok || size > int64(len(data)) || le.Uint32(data[4:]) != checksum(data[frameHeaderSize:size]) {
		return frame{}, false
	}
	f = frame{start: at, end: at + size, batch: claimedBatch(data)}
	d := decoder{rest: data[frameHeaderSize:size]}
	f.decodeHead(&d)
	f.entries = d.rest
	return f, !d.failed && f.count <= uint64(len(f.entries))+uint64(f.saved)
}

// collect adds the frame's entries in [lo, hi) to out. They borrow the frame's
// bytes. It reports whether they were well formed.
func (f *frame) collect(lo, hi uint64, out *page) bool {
	d := f.decompress()
	room := make([]struct {
		raftpb.Entry
		index, term uint64
	}, f.count)
	for index := f.prev.index + 1; index <= f.prev.index+f.count && index < hi && !out.full; index++ {
		kind, data := raftpb.EntryType(d.number()), d.bytes()
		if index < lo {
			continue
		}
		e := &room[index-f.prev.index-1]
		e.index, e.term, e.Index, e.Term, e.Data = index, f.term, &e.index, &e.term, data
		if kind != raftpb.EntryNormal {
			e.Type = new(kind)
		}
		out.add(&e.Entry)
	}
	return !d.failed
}

// decoder reads a frame's body. After a failure it returns zeros.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) number() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		*d = decoder{failed: true}
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) bytes() []byte {
	n := d.number()
	if n > uint64(len(d.rest)) {
		*d = decoder{failed: true}
		return nil
	}
	if n == 0 {
		return nil
	}
	p := d.rest[:n:n]
	d.rest = d.rest[n:]
	return p
}
