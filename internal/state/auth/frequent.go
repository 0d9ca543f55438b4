package auth

// Finding a principal in its cache and checking a key against it takes a dozen misses of the processor's cache,
// one after the other. So frequent callers also have a compact copy, in a table without locks, which takes three.

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
)

const (
	frequentSlots = 8192
	// The table can keep a role alive as it once was. So it takes no principal
	// with over mostSpans, or over mostKeyBytes in them and its name.
	mostSpans, mostKeyBytes = 32, 2 << 10
	// A set of over mostCopiedSpans is not copied. It is probably shared by many callers, and so in the processor's cache.
	mostCopiedSpans = 2
	// One use in usesPerCopy tries to make a copy, which keeps it cheap for callers that are rare or too large.
	usesPerCopy = 32
)

var frequent frequentTable

// A frequentTable has principals by name. As in an epochCache, each is right
// for the epoch that it was copied in, and for some later ones.
type frequentTable [frequentSlots]atomic.Pointer[compactPrincipal]

// A compactPrincipal is a copy whose small sets are side by side.
type compactPrincipal struct {
	Principal
	epoch epoch
	// These hold what read and write lead to.
	sets  []schema.SpanSet
	spans []schema.Span
	keys  []byte // after the name
}

func (t *frequentTable) slot(name string) *atomic.Pointer[compactPrincipal] {
	return &t[maphash.String(cacheSeed, name)%frequentSlots]
}

// get returns nil if the table has no principal of that name for the epoch.
func (t *frequentTable) get(e epoch, name string) *Principal {
	c := t.slot(name).Load()
	if c == nil {
		return nil
	}
	memory.PrefetchWhole(c)
	memory.PrefetchBytes(c.keys)
	memory.PrefetchSlice(c.sets)
	memory.PrefetchSlice(c.spans)
	if !c.hasName(name) || c.epoch != e && !edits.spare(c.sources(), c.epoch, e) {
		return nil
	}
	return &c.Principal
}

func (c *compactPrincipal) hasName(name string) bool { return string(c.keys[:len(c.name)]) == name }

// offer takes a principal that is right for the epoch, and that get did not find.
func (t *frequentTable) offer(e epoch, p *Principal) {
	if rand.N(usesPerCopy) == 0 {
		t.put(e, p)
	}
}

func (t *frequentTable) put(e epoch, p *Principal) {
	if c := compact(e, p); c != nil {
		t.slot(p.name).Store(c)
	}
}

// compact returns nil if the principal is too large.
func compact(e epoch, p *Principal) *compactPrincipal {
	all, copied := spanTally{bytes: len(p.name)}, spanTally{bytes: len(p.name)}
	for _, union := range [...]schema.SpanUnion{p.read, p.write} {
		for _, set := range union {
			if all.spans+len(set) > mostSpans {
				return nil
			}
			all.add(set)
			if len(set) <= mostCopiedSpans {
				copied.add(set)
			}
		}
	}
	if all.bytes > mostKeyBytes {
		return nil
	}
	c := &compactPrincipal{
		Principal: *p, epoch: e,
		sets:  make([]schema.SpanSet, 0, len(p.read)+len(p.write)),
		spans: make([]schema.Span, 0, copied.spans),
		keys:  append(make([]byte, 0, copied.bytes), p.name...),
	}
	c.read = c.copyUnion(p.read)
	c.write = c.copyUnion(p.write)
	return c
}

type spanTally struct{ spans, bytes int }

func (t *spanTally) add(set schema.SpanSet) {
	t.spans += len(set)
	for _, s := range set {
		t.bytes += len(s.From) + len(s.To)
	}
}

func (c *compactPrincipal) copyUnion(union schema.SpanUnion) schema.SpanUnion {
	firstSet := len(c.sets)
	for _, set := range union {
		if len(set) > mostCopiedSpans {
			c.sets = append(c.sets, set)
			continue
		}
		firstSpan := len(c.spans)
		for _, s := range set {
			c.spans = append(c.spans, schema.Span{From: c.copyKey(s.From), To: c.copyKey(s.To)})
		}
		c.sets = append(c.sets, slices.Clip(c.spans[firstSpan:]))
	}
	return slices.Clip(c.sets[firstSet:])
}

// copyKey keeps nil, which as the end of a span means that it has none.
func (c *compactPrincipal) copyKey(key []byte) []byte {
	if key == nil {
		return nil
	}
	first := len(c.keys)
	c.keys = append(c.keys, key...)
	return slices.Clip(c.keys[first:])
}
