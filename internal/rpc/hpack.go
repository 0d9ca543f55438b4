package rpc

// With thousands of quiet connections, decoding headers is mostly waiting for
// memory. So a connection's table is one ring, and the strings in it are shared
// with other connections, which keeps them in the processor's cache.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/net/http2/hpack"
)

var errBadHeaderBlock = errors.New("rpc: malformed header block")

// tableEntry is a field in one of HPACK's tables.
type tableEntry struct{ name, value string }

func (e tableEntry) size() int { return len(e.name) + len(e.value) + 32 }

// staticTable is HPACK's fixed table, which the library gives only to those who decode it.
var staticTable = func() (table [61]tableEntry) {
	for i := range table {
		fields, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(i+1)}) // a valid index
		table[i] = tableEntry{fields[0].Name, fields[0].Value}
	}
	return table
}()

// headerTable is the dynamic table of one connection's requests (RFC 7541).
type headerTable struct {
	ring          []tableEntry // its length is a power of two
	oldest, count int
	size, limit   int
	// lowered is set once the client has acknowledged headerTableSize. Its table may stay
	// as it is, since nginx and others never announce a new size, but it may not ask for more.
	lowered bool
	// long is the last long value that came. Each call's timeout enters the table and pushes a JWT towards
	// its end, so a client sends that again every 50 calls or so. Comparing is far cheaper than decoding.
	// It may be a secret, so no other connection shares it.
	long *longText
}

type longText struct {
	encoded []byte
	text    string
}

// largest returns the highest limit that the client may ask for.
func (t *headerTable) largest() int {
	if t.lowered {
		return headerTableSize
	}
	return defaultTableSize
}

func (t *headerTable) slot(i int) *tableEntry { return &t.ring[(t.oldest+i)&(len(t.ring)-1)] }

func (t *headerTable) at(index int) (tableEntry, bool) {
	switch age := index - len(staticTable); {
	case index == 0 || age > t.count:
		return tableEntry{}, false
	case age <= 0:
		return staticTable[index-1], true
	default:
		return *t.slot(t.count - age), true
	}
}

func (t *headerTable) evictTo(size int) {
	for ; t.count > 0 && t.size > size; t.count-- {
		t.size -= t.slot(0).size()
		*t.slot(0), t.oldest = tableEntry{}, (t.oldest+1)&(len(t.ring)-1)
	}
}

func (t *headerTable) add(e tableEntry) {
	if t.evictTo(t.limit - e.size()); e.size() > t.limit {
		return
	}
	if t.count == len(t.ring) {
		ring := make([]tableEntry, max(2*t.count, 8))
		for i := range t.count {
			ring[i] = *t.slot(i)
		}
		t.ring, t.oldest = ring, 0
	}
	*t.slot(t.count) = e
	t.count, t.size = t.count+1, t.size+e.size()
}

// decode gives each field of a whole block to the parser.
func (t *headerTable) decode(block []byte, p *parser) error {
	for r, sawField := (blockReader{rest: block, texts: &p.texts}), false; len(r.rest) > 0; {
		var e tableEntry
		var ok bool
		switch first := r.rest[0]; {
		case first&0x80 != 0: // indexed
			e, ok = t.at(r.number(7))
		case first&0x40 != 0: // a literal, to be indexed
			e, ok = t.literal(&r, 6)
			t.add(e)
		case first&0x20 != 0: // a new size for the table
			t.limit = r.number(5)
			if r.bad || sawField || t.limit > t.largest() {
				return errBadHeaderBlock
			}
			t.evictTo(t.limit)
			continue
		default:
			e, ok = t.literal(&r, 4)
		}
		if sawField = true; r.bad || !ok {
			return errBadHeaderBlock
		}
		p.addField(hpack.HeaderField{Name: e.name, Value: e.value})
	}
	return nil
}

func (t *headerTable) literal(r *blockReader, indexBits int) (e tableEntry, ok bool) {
	if index := r.number(indexBits); index > 0 {
		e, ok = t.at(index)
	} else {
		e.name, ok = r.text(true), true
	}
	e.value = t.value(r, slices.Contains(commonValues, e.name))
	return e, ok
}

func (t *headerTable) value(r *blockReader, common bool) string {
	start := r.rest
	// An encoding begins with its length, so one that is a prefix of the rest is all of this value.
	if t.long != nil && bytes.HasPrefix(start, t.long.encoded) {
		r.rest = start[len(t.long.encoded):]
		return t.long.text
	}
	text := r.text(common)
	encoded := start[:len(start)-len(r.rest)]
	if !r.bad && !t.lowered && len(encoded) > longestCommonText && len(encoded) <= longestKeptText {
		t.long = &longText{bytes.Clone(encoded), text}
	}
	return text
}

// commonValues names the headers whose values many clients have in common. None is a secret.
var commonValues = []string{":path", ":authority", "content-type", "user-agent", "te", "grpc-accept-encoding", "client-api-version", "hasleader"}

// A blockReader takes the parts of a header block. Once bad is set, it gives zeros.
type blockReader struct {
	rest  []byte
	texts *textCache
	bad   bool
}

func (r *blockReader) fail() { r.rest, r.bad = nil, true }

// number reads an integer that starts in the low bits of a byte.
func (r *blockReader) number(bits int) int {
	if len(r.rest) == 0 {
		r.fail()
		return 0
	}
	full := 1<<bits - 1
	n := int(r.rest[0]) & full
	if r.rest = r.rest[1:]; n < full {
		return n
	}
	more, size := binary.Uvarint(r.rest)
	if size <= 0 || more > maxHeaderSize {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n + int(more)
}

func (r *blockReader) text(common bool) string {
	start := r.rest
	size := r.number(7)
	if r.bad || size > len(r.rest) {
		r.fail()
		return ""
	}
	body := r.rest[:size]
	r.rest = r.rest[size:]
	encoded := start[:len(start)-len(r.rest)]
	common = common && len(encoded) <= longestCommonText
	if common {
		if text, known := r.texts.known[string(encoded)]; known {
			return text
		}
	}
	if huffman := start[0]&0x80 != 0; huffman {
		r.texts.scratch.Reset()
		if _, err := hpack.HuffmanDecode(&r.texts.scratch, body); err != nil {
			r.fail()
			return ""
		}
		body = r.texts.scratch.Bytes()
	}
	text := string(body)
	if common {
		r.texts.remember(encoded, text)
	}
	return text
}

const (
	longestCommonText = 128
	mostCommonTexts   = 512
	longestKeptText   = defaultTableSize / 2
)

// textCache holds the strings that connections share, by their encoding.
type textCache struct {
	known   map[string]string
	scratch bytes.Buffer
}

func (c *textCache) remember(encoded []byte, text string) {
	if c.known == nil || len(c.known) >= mostCommonTexts {
		c.known = map[string]string{}
	}
	c.known[string(encoded)] = text
}
