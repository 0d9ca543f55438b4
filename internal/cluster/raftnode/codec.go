package raftnode

// Appends and their acknowledgements are nearly all of a link's traffic. The protobuf
// library would allocate each of their fields apart, so they are coded here, in
// the same bytes. Anything else in a message is left to the library.

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

// The tags of the fields of raftpb.Message and raftpb.Entry that are coded here. Each is one byte.
const (
	tagType    = 1<<3 | schema.VarintType
	tagTo      = 2<<3 | schema.VarintType
	tagFrom    = 3<<3 | schema.VarintType
	tagTerm    = 4<<3 | schema.VarintType
	tagLogTerm = 5<<3 | schema.VarintType
	tagIndex   = 6<<3 | schema.VarintType
	tagEntry   = 7<<3 | schema.BytesType
	tagCommit  = 8<<3 | schema.VarintType
	tagContext = 12<<3 | schema.BytesType

	tagEntryType  = 1<<3 | schema.VarintType
	tagEntryTerm  = 2<<3 | schema.VarintType
	tagEntryIndex = 3<<3 | schema.VarintType
	tagEntryData  = 4<<3 | schema.BytesType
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

// decodeUsual returns nil if b has a field that is not coded here.
func decodeUsual(b []byte) *raftpb.Message {
	d := new(struct {
		raftpb.Message
		kind                                   raftpb.MessageType
		to, from, term, logTerm, index, commit uint64
	})
	entries, f := 0, schema.Fields{Rest: b}
	for f.Next() {
		switch f.Tag() {
		case tagType:
			d.kind, d.Type = raftpb.MessageType(f.Uint), &d.kind
		case tagTo:
			d.to, d.To = f.Uint, &d.to
		case tagFrom:
			d.from, d.From = f.Uint, &d.from
		case tagTerm:
			d.term, d.Term = f.Uint, &d.term
		case tagLogTerm:
			d.logTerm, d.LogTerm = f.Uint, &d.logTerm
		case tagIndex:
			d.index, d.Index = f.Uint, &d.index
		case tagCommit:
			d.commit, d.Commit = f.Uint, &d.commit
		case tagContext:
			d.Context = bytes.Clone(f.Bytes)
		case tagEntry:
			entries++
		default:
			return nil
		}
	}
	if f.Bad {
		return nil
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
	for message := (schema.Fields{Rest: b}); message.Next(); {
		if message.Tag() != tagEntry {
			continue
		}
		e, f := &room[len(entries)], schema.Fields{Rest: message.Bytes}
		for f.Next() {
			switch f.Tag() {
			case tagEntryType:
				e.kind, e.Type = raftpb.EntryType(f.Uint), &e.kind
			case tagEntryTerm:
				e.term, e.Term = f.Uint, &e.term
			case tagEntryIndex:
				e.index, e.Index = f.Uint, &e.index
			case tagEntryData:
				e.Data = slices.Clip(f.Bytes)
			default:
				return nil
			}
		}
		if f.Bad {
			return nil
		}
		entries = append(entries, &e.Entry)
	}
	return entries
}
