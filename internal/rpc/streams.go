package rpc

import "slices"

// fewStreams is room for what a machine of a fleet has open: a watch, its keep-alives and a call or two.
const fewStreams = 4

// A streamTable is a connection's open streams. The first few are in the table itself:
// a quiet connection's map would have left the processor's cache between two calls.
type streamTable struct {
	ids   [fewStreams]uint32 // zero, which is no stream's, for a free place
	few   [fewStreams]*Stream
	more  map[uint32]*Stream
	count int
}

func (t *streamTable) get(id uint32) *Stream {
	if i := slices.Index(t.ids[:], id); i >= 0 {
		return t.few[i]
	}
	return t.more[id]
}

func (t *streamTable) add(s *Stream) {
	t.count++
	if i := slices.Index(t.ids[:], 0); i >= 0 {
		t.ids[i], t.few[i] = s.id, s
		return
	}
	if t.more == nil {
		t.more = map[uint32]*Stream{}
	}
	t.more[s.id] = s
}

// remove takes a stream that is in the table.
func (t *streamTable) remove(s *Stream) {
	t.count--
	if i := slices.Index(t.ids[:], s.id); i >= 0 {
		t.ids[i], t.few[i] = 0, nil
	} else {
		delete(t.more, s.id)
	}
}

// all visits each stream. The visit may remove it.
func (t *streamTable) all(visit func(*Stream) bool) {
	for i := range t.few {
		if s := t.few[i]; s != nil && !visit(s) {
			return
		}
	}
	for _, s := range t.more {
		if !visit(s) {
			return
		}
	}
}
