package schema

import "google.golang.org/protobuf/encoding/protowire"

// Fields goes through a protobuf message without building it. It takes varints and byte strings, and no other type.
type Fields struct {
	Rest []byte
	// Bad is set once a field is cut short or of another type.
	Bad bool

	// These describe the field that Next has found. A byte string, which points into the message, is never nil.
	Number protowire.Number
	Uint   uint64
	Bytes  []byte
}

// Next moves to the next field, and reports whether there is one.
func (f *Fields) Next() bool {
	if len(f.Rest) == 0 {
		return false
	}
	if r := f.Rest; len(r) >= 2 && r[0]|r[1] < 0x80 && r[0] >= 1<<3 { // the tag and what follows are one byte each
		if form, end := protowire.Type(r[0]&7), 2+int(r[1]); form == protowire.VarintType {
			f.Number, f.Uint, f.Bytes, f.Rest = protowire.Number(r[0]>>3), uint64(r[1]), nil, r[2:]
			return true
		} else if form == protowire.BytesType && end <= len(r) {
			f.Number, f.Uint, f.Bytes, f.Rest = protowire.Number(r[0]>>3), 0, r[2:end], r[end:]
			return true
		}
	}
	number, form, tag := protowire.ConsumeTag(f.Rest)
	size := -1
	switch f.Number, f.Uint, f.Bytes = number, 0, nil; {
	case tag < 0:
	case form == protowire.VarintType:
		f.Uint, size = protowire.ConsumeVarint(f.Rest[tag:])
	case form == protowire.BytesType:
		f.Bytes, size = protowire.ConsumeBytes(f.Rest[tag:])
	}
	if size < 0 {
		f.Rest, f.Bad = nil, true
		return false
	}
	f.Rest = f.Rest[tag+size:]
	return true
}

// A field's tag is its number shifted left by three, with one of these types.
const (
	VarintType = 0
	BytesType  = 2
)

// Tag returns the tag of the field that Next has found.
func (f *Fields) Tag() uint64 {
	if f.Bytes != nil {
		return uint64(f.Number)<<3 | BytesType
	}
	return uint64(f.Number)<<3 | VarintType
}

// AppendUintField adds a varint to a protobuf message.
func AppendUintField(b []byte, number protowire.Number, v uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.VarintType), v)
}

// AppendBytesField adds a byte string to a protobuf message.
func AppendBytesField(b []byte, number protowire.Number, v []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), v)
}

// AppendUintFields adds each varint that is not zero, with its place as its field's number.
func AppendUintFields(b []byte, fields []uint64) []byte {
	for number, v := range fields {
		if v != 0 {
			b = AppendUintField(b, protowire.Number(number), v)
		}
	}
	return b
}
