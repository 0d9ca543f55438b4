package client

import (
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

// An hpack.Encoder keeps two maps for each connection, and with 10,000
// connections their cache misses were an eighth of the load generator's time.
// So each field is encoded once for the whole loop, and a connection only
// notes where in the server's table it has put it.

// staticEntries is the size of HPACK's fixed table, which the indexes of a
// connection's own table follow.
const staticEntries = 61

// field is one header with its value.
type field struct {
	number  int
	size    uint32 // in the server's table; zero if it is in the fixed one
	literal []byte // the form that adds it to the server's table
}

// fieldSet holds the few dozen fields that a loop ever sends.
type fieldSet map[hpack.HeaderField]*field

func (set fieldSet) get(name, value string) *field {
	header := hpack.HeaderField{Name: name, Value: value}
	f := set[header]
	if f == nil {
		f = newField(len(set), header)
		set[header] = f
	}
	return f
}

// private returns a field for one connection. All of one name share a number.
func (set fieldSet) private(name, value string) *field {
	return newField(set.get(name, "").number, hpack.HeaderField{Name: name, Value: value})
}

func newField(number int, header hpack.HeaderField) *field {
	var literal appendWriter
	_ = hpack.NewEncoder(&literal).WriteField(header) // appendWriter cannot fail
	f := &field{number: number, literal: literal}
	if len(literal) > 1 {
		f.size = header.Size()
	}
	return f
}

type appendWriter []byte

func (w *appendWriter) Write(p []byte) (int, error) {
	*w = append(*w, p...)
	return len(p), nil
}

// headerTable mirrors the server's table for one connection: a queue that
// drops its oldest entries beyond a limit.
type headerTable struct {
	limit  uint32
	shrunk bool         // and the server has yet to be told
	added  tablePlace   // the entries and bytes ever added
	places []tablePlace // by field number: added, just after the field was
}

type tablePlace struct{ entries, bytes uint32 }

func (t *headerTable) shrink(limit uint32) {
	if limit < t.limit {
		t.limit, t.shrunk = limit, true
	}
}

// forget has the next field of that number sent in full.
func (t *headerTable) forget(f *field) {
	if f.number < len(t.places) {
		t.places[f.number] = tablePlace{}
	}
}

// appendStart begins a block of headers.
func (t *headerTable) appendStart(out []byte) []byte {
	const sizeUpdate, sizeBits = 0x20, 5
	if !t.shrunk {
		return out
	}
	t.shrunk = false
	return appendInteger(out, sizeUpdate, sizeBits, t.limit)
}

// appendField encodes a field as an index if the server still has it.
func (t *headerTable) appendField(out []byte, f *field) []byte {
	const indexed, indexBits = 0x80, 7
	if f.size == 0 {
		return append(out, f.literal...)
	}
	if missing := f.number + 1 - len(t.places); missing > 0 {
		t.places = append(t.places, make([]tablePlace, missing)...)
	}
	place := &t.places[f.number]
	if place.entries == 0 || t.added.bytes-place.bytes+f.size > t.limit {
		t.added = tablePlace{t.added.entries + 1, t.added.bytes + f.size}
		*place = t.added
		return append(out, f.literal...)
	}
	return appendInteger(out, indexed, indexBits, staticEntries+1+t.added.entries-place.entries)
}

// appendInteger puts a number in the low bits of a tag, and what does not fit
// in further bytes.
func appendInteger(out []byte, tag byte, bits int, number uint32) []byte {
	full := uint32(1)<<bits - 1
	if number < full {
		return append(out, tag|byte(number))
	}
	return binary.AppendUvarint(append(out, tag|byte(full)), uint64(number-full))
}
