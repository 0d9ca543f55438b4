package raftnode

// Appends and their acknowledgements are nearly all of a link's traffic. The protobuf
// library would allocate each of their fields apart, so they are coded here, in
// the same bytes. Anything else in a message is left to the library.

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The tags of the fields of raftpb.Message and raftpb.Entry that are coded here. Each is one byte.
const (
	tagType    = 1<<3 | byte(protowire.VarintType)
	tagTo      = 2<<3 | byte(protowire.VarintType)
	tagFrom    = 3<<3 | byte(protowire.VarintType)
	tagTerm    = 4<<3 | byte(protowire.VarintType)
	tagLogTerm = 5<<3 | byte(protowire.VarintType)
	tagIndex   = 6<<3 | byte(protowire.VarintType)
	tagEntry   = 7<<3 | byte(protowire.BytesType)
	tagCommit  = 8<<3 | byte(protowire.VarintType)
	tagContext = 12<<3 | byte(protowire.BytesType)

	tagEntryType  = 1<<3 | byte(protowire.VarintType)
	tagEntryTerm  = 2<<3 | byte(protowire.VarintType)
	tagEntryIndex = 3<<3 | byte(protowire.VarintType)
	tagEntryData  = 4<<3 | byte(protowire.BytesType)
)

type number interface {
	uint64 | raftpb.MessageType | raftpb.EntryType
}

func appendField[T number](b []byte, tag byte, value *T) []byte {
	if value == nil {
		return b
	}
	return protowire.AppendVarint(append(b, tag), uint64(*value))
}

// appendHead encodes all of a message but its entries.
func appendHead(b []byte, m *raftpb.Message) []byte {
	if m.Vote != nil || m.Snapshot != nil || m.Reject != nil || m.RejectHint != nil {
		entries := m.Entries
		m.Entries = nil
		b, _ = proto.MarshalOptions{}.MarshalAppend(b, m) // it has no required field and no string
		m.Entries = entries
		return b
	}
	b = appendField(appendField(appendField(b, tagType, m.Type), tagTo, m.To), tagFrom, m.From)
	b = appendField(appendField(b, tagTerm, m.Term), tagLogTerm, m.LogTerm)
	b = appendField(appendField(b, tagIndex, m.Index), tagCommit, m.Commit)
	if m.Context != nil {
		b = protowire.AppendBytes(append(b, tagContext), m.Context)
	}
	return b
}

// appendEntries encodes a message that has only entries.
func appendEntries(b []byte, entries []*raftpb.Entry) []byte {
	var room [4 * (1 + 10)]byte
	for _, e := range entries {
		head := appendField(appendField(appendField(room[:0], tagEntryType, e.Type), tagEntryTerm, e.Term), tagEntryIndex, e.Index)
		if e.Data != nil {
			head = protowire.AppendVarint(append(head, tagEntryData), uint64(len(e.Data)))
		}
		b = protowire.AppendVarint(append(b, tagEntry), uint64(len(head)+len(e.Data)))
		b = append(append(b, head...), e.Data...)
	}
	return b
}

// decodeMessage returns nil if b is malformed. It keeps no part of b.
func decodeMessage(b []byte) *raftpb.Message {
	m := decodeUsual(b)
	if m == nil {
		if m = new(raftpb.Message); proto.Unmarshal(b, m) != nil {
			return nil
		}
	}
	return m
}

// nextField takes one field off b, which is not empty. Its tag is zero unless the field
// is whole, and is a number or bytes under a one-byte tag.
func nextField(b []byte) (tag byte, value uint64, content, rest []byte) {
	value, n := protowire.ConsumeVarint(b[1:])
	if n < 0 || b[0] >= 0x80 {
		return 0, 0, nil, nil
	}
	switch rest = b[1+n:]; {
	case protowire.Type(b[0]&7) == protowire.VarintType:
		return b[0], value, nil, rest
	case protowire.Type(b[0]&7) == protowire.BytesType && value <= uint64(len(rest)):
		return b[0], 0, rest[:value:value], rest[value:]
	}
	return 0, 0, nil, nil
}

// decodeUsual returns nil if b has a field that is not coded here.
func decodeUsual(b []byte) *raftpb.Message {
	d := new(struct {
		raftpb.Message
		kind                                   raftpb.MessageType
		to, from, term, logTerm, index, commit uint64
	})
	entries := 0
	for rest := b; len(rest) > 0; {
		tag, value, content, after := nextField(rest)
		switch rest = after; tag {
		case tagType:
			d.kind, d.Type = raftpb.MessageType(value), &d.kind
		case tagTo:
			d.to, d.To = value, &d.to
		case tagFrom:
			d.from, d.From = value, &d.from
		case tagTerm:
			d.term, d.Term = value, &d.term
		case tagLogTerm:
			d.logTerm, d.LogTerm = value, &d.logTerm
		case tagIndex:
			d.index, d.Index = value, &d.index
		case tagCommit:
			d.commit, d.Commit = value, &d.commit
		case tagContext:
			d.Context = bytes.Clone(content)
		case tagEntry:
			entries++
		default:
			return nil
		}
	}
	if entries > 0 {
		if d.Entries = decodeEntries(bytes.Clone(b), entries); d.Entries == nil {
			return nil
		}
	}
	return &d.Message
}

// decodeEntries returns the entries of a message that has count of them. They point into
// b, and the log lets go of them together, so one keeps no other alive for long.
func decodeEntries(b []byte, count int) []*raftpb.Entry {
	entries, room := make([]*raftpb.Entry, 0, count), make([]struct {
		raftpb.Entry
		kind        raftpb.EntryType
		term, index uint64
	}, count)
	for len(b) > 0 {
		tag, _, fields, rest := nextField(b)
		if b = rest; tag != tagEntry {
			continue
		}
		e := &room[len(entries)]
		for len(fields) > 0 {
			tag, value, content, rest := nextField(fields)
			switch fields = rest; tag {
			case tagEntryType:
				e.kind, e.Type = raftpb.EntryType(value), &e.kind
			case tagEntryTerm:
				e.term, e.Term = value, &e.term
			case tagEntryIndex:
				e.index, e.Index = value, &e.index
			case tagEntryData:
				e.Data = content
			default:
				return nil
			}
		}
		entries = append(entries, &e.Entry)
	}
	return entries
}
