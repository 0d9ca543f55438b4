package watch

import (
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
)

const (
	// wantedKeyBytes is the most that the keys take in a request for outside events, each span with spanOverhead.
	wantedKeyBytes = 1 << 20
	spanOverhead   = 8
)

func (s span) keys() schema.Span {
	if s.end == "" {
		return schema.Span{From: []byte(s.start)}
	}
	return schema.Span{From: []byte(s.start), To: []byte(s.end)}
}

func keysOf(watchers []*watcher) (set schema.SpanSet) {
	spans := make([]span, len(watchers))
	for i, w := range watchers {
		spans[i] = w.span
	}
	slices.SortFunc(spans, span.compare) // so that each is added at the end
	for _, s := range slices.Compact(spans) {
		set.Add(s.keys())
	}
	return set
}

func requestBytes(set schema.SpanSet) int {
	size := 0
	for _, s := range set {
		size += len(s.From) + len(s.To) + spanOverhead
	}
	return size
}

// widened returns a set with at least the same keys, in at most so many bytes. It cuts them to ever shorter prefixes.
func widened(set schema.SpanSet, mostBytes int) schema.SpanSet {
	for length := longestPrefix; requestBytes(set) > mostBytes; length = length * 3 / 4 {
		var wider schema.SpanSet
		for _, s := range set {
			if s.From = s.From[:min(len(s.From), length)]; len(s.To) > length {
				s.To = schema.PrefixEnd(s.To[:length])
			}
			wider.Add(s)
		}
		set = wider
	}
	return set
}
