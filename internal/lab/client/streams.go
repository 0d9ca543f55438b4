package client

import "slices"

// streamTable holds a connection's open streams, of which there may be two or many thousands.
// IDs rise by two, so a call's ID gives its place.
type streamTable struct {
	twoWay  []*leanStream
	ids     []uint32       // theirs, which saves a cache miss for each in a search
	calls   []*leanStream  // nil where the ID is not an open call's
	firstID uint32         // of calls
	few     [4]*leanStream // holds both while they are short, which saves a cache miss
	fewIDs  [8]uint32
}

func (t *streamTable) add(s *leanStream) {
	if len(t.calls) == 0 {
		t.firstID = s.id
	}
	switch {
	case s.unary():
		t.calls = append(t.calls, s)
	case len(t.calls) > 0:
		t.calls = append(t.calls, nil)
		fallthrough
	default:
		t.twoWay, t.ids = append(t.twoWay, s), append(t.ids, s.id)
	}
}

// find returns the open stream with that ID, or nil.
func (t *streamTable) find(id uint32) *leanStream {
	if i := int(id-t.firstID) / 2; i < len(t.calls) && t.calls[i] != nil && t.calls[i].id == id {
		return t.calls[i]
	}
	if i := slices.Index(t.ids, id); i >= 0 {
		return t.twoWay[i]
	}
	return nil
}

func (t *streamTable) remove(s *leanStream) {
	if !s.unary() {
		i := slices.Index(t.ids, s.id)
		t.twoWay, t.ids = slices.Delete(t.twoWay, i, i+1), slices.Delete(t.ids, i, i+1)
		return
	}
	t.calls[(s.id-t.firstID)/2] = nil
	open := slices.IndexFunc(t.calls, func(call *leanStream) bool { return call != nil })
	if open < 0 {
		t.calls = t.few[2:2]
	} else if open > 0 {
		t.calls, t.firstID = t.calls[open:], t.calls[open].id
	}
}

func (t *streamTable) any() bool { return len(t.twoWay)+len(t.calls) > 0 }

// all lists the streams in a slice of its own, so that they may be ended meanwhile.
func (t *streamTable) all() []*leanStream {
	return slices.DeleteFunc(slices.Concat(t.twoWay, t.calls), func(s *leanStream) bool { return s == nil })
}
