package client

import "slices"

// streamTable holds a connection's open streams, of which there may be two or many thousands.
// IDs rise by two, so a call's ID gives its place.
type streamTable struct {
	twoWay  []*leanStream
	calls   []*leanStream  // nil where the ID is not an open call's
	firstID uint32         // of calls
	few     [4]*leanStream // holds both while they are short, which saves a cache miss
}

func (t *streamTable) add(s *leanStream) {
	if len(t.calls) == 0 {
		t.firstID = s.id
	}
	switch {
	case s.unary():
		t.calls = append(t.calls, s)
	case len(t.calls) > 0:
		t.calls, t.twoWay = append(t.calls, nil), append(t.twoWay, s)
	default:
		t.twoWay = append(t.twoWay, s)
	}
}

// find returns the open stream with that ID, or nil.
func (t *streamTable) find(id uint32) *leanStream {
	if i := int(id-t.firstID) / 2; i < len(t.calls) && t.calls[i] != nil && t.calls[i].id == id {
		return t.calls[i]
	}
	for _, s := range t.twoWay {
		if s.id == id {
			return s
		}
	}
	return nil
}

func (t *streamTable) remove(s *leanStream) {
	if !s.unary() {
		t.twoWay = slices.DeleteFunc(t.twoWay, func(other *leanStream) bool { return other == s })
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
