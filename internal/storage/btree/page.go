package btree

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// A page is a list of keys and values in key order: a leaf, a branch or a
// branch's buffer. It is stored as the number of entries, the prefix that all
// keys share, an offset for each entry, and the entries. An entry is the rest of
// its key, and its value up to the next entry.
//
// Pages are checked before they are parsed. One that is malformed all the same
// gives empty entries, and never a panic.
type page struct {
	count         int
	prefix        []byte
	offsets, body []byte
	wide          bool // offsets have four bytes, and not two
}

func parsePage(raw []byte) page {
	d := decoder(raw)
	countAndFlag, prefixSize := d.uint(), d.uint()
	p := page{count: int(uint32(countAndFlag >> 1)), wide: countAndFlag&1 != 0}
	offsetsSize := p.count * 2 << (countAndFlag & 1)
	if prefixSize > uint64(len(d)) || offsetsSize > len(d)-int(prefixSize) {
		return page{}
	}
	p.prefix, p.offsets, p.body = d[:prefixSize], d[prefixSize:][:offsetsSize], d[int(prefixSize)+offsetsSize:]
	return p
}

func (p *page) size() int { return len(p.prefix) + len(p.offsets) + len(p.body) }

func (p *page) offset(i int) int {
	if p.wide {
		return min(int(order.Uint32(p.offsets[4*i:])), len(p.body))
	}
	return min(int(order.Uint16(p.offsets[2*i:])), len(p.body))
}

// cut returns entry i's key without the prefix, and all that follows it in the page.
func (p *page) cut(i int) (suffix, rest []byte) {
	d := decoder(p.body[p.offset(i):])
	size := d.uint()
	size = min(size, uint64(len(d)))
	return d[:size], d[size:]
}

// entry returns entry i's key without the prefix, and its value.
func (p *page) entry(i int) (suffix, value []byte) {
	suffix, value = p.cut(i)
	size := len(value)
	if i+1 < p.count {
		size = max(size-(len(p.body)-p.offset(i+1)), 0)
	}
	return suffix, value[:size:size]
}

func (p *page) value(i int) []byte {
	_, value := p.entry(i)
	return value
}

// search returns the place of the first entry at or after key.
func (p *page) search(key []byte) (place int, found bool) {
	suffix, shares := bytes.CutPrefix(key, p.prefix)
	if !shares {
		return p.outside(key), false
	}
	return p.bisect(0, p.count, suffix)
}

// searchOn is search for a key that comes after the entries before a place, and mostly not far after.
func (p *page) searchOn(from int, key []byte) (place int, found bool) {
	const near = 8
	suffix, shares := bytes.CutPrefix(key, p.prefix)
	if !shares {
		return p.outside(key), false
	}
	for place = from; place < min(from+near, p.count); place++ {
		own, _ := p.cut(place)
		if sign := bytes.Compare(own, suffix); sign >= 0 {
			return place, sign == 0
		}
	}
	return p.bisect(place, p.count, suffix)
}

// outside returns the place of a key that lacks the page's prefix.
func (p *page) outside(key []byte) int {
	if bytes.Compare(key, p.prefix) < 0 {
		return 0
	}
	return p.count
}

// bisect searches the entries from i to before end for a key without its prefix.
func (p *page) bisect(i, end int, key []byte) (place int, found bool) {
	for i < end {
		middle := (i + end) / 2
		suffix, _ := p.cut(middle)
		if sign := bytes.Compare(suffix, key); sign == 0 {
			return middle, true
		} else if sign < 0 {
			i = middle + 1
		} else {
			end = middle
		}
	}
	return i, false
}

// within returns the places of the entries in [from, to). A nil to means no end.
func (p *page) within(from, to []byte) (first, end int) {
	first, _ = p.search(from)
	end = p.count
	if to != nil {
		end, _ = p.search(to)
	}
	return first, end
}

// find returns a key's value.
func (p *page) find(key []byte) (value []byte, found bool) {
	i, found := p.search(key)
	if !found {
		return nil, false
	}
	return p.value(i), true
}

// route returns the entry of a branch under which key belongs, or -1 if it is before them all.
func (p *page) route(key []byte) int {
	i, found := p.search(key)
	if !found {
		i--
	}
	return i
}

// A list is entries in key order that are on their way into pages. It owns its
// bytes, and holds no pointers for the collector to follow.
type list struct {
	data  []byte
	items []listItem
}

type listItem struct{ start, keyEnd, end int }

func (l *list) reset()             { l.data, l.items = l.data[:0], l.items[:0] }
func (l *list) len() int           { return len(l.items) }
func (l *list) key(i int) []byte   { return l.data[l.items[i].start:l.items[i].keyEnd] }
func (l *list) value(i int) []byte { return l.data[l.items[i].keyEnd:l.items[i].end] }

// add appends an entry whose key and value each come in two parts.
func (l *list) add(prefix, suffix, head, tail []byte) {
	start := len(l.data)
	// Doubling leaves less garbage than append's own growth.
	if size := len(prefix) + len(suffix) + len(head) + len(tail); size > cap(l.data)-start {
		l.data = slices.Grow(l.data, max(size, start))
	}
	if len(l.items) == cap(l.items) {
		l.items = slices.Grow(l.items, len(l.items))
	}
	l.data = append(append(append(append(l.data, prefix...), suffix...), head...), tail...)
	l.items = append(l.items, listItem{start, start + len(prefix) + len(suffix), len(l.data)})
}

// addPage appends a page's entries from i to before j.
func (l *list) addPage(p *page, i, j int) {
	for ; i < j; i++ {
		suffix, value := p.entry(i)
		l.add(p.prefix, suffix, nil, value)
	}
}

func (l *list) all() span { return span{l, 0, l.len()} }

// A span is the entries of a list from first to before end.
type span struct {
	*list
	first, end int
}

func (s span) empty() bool { return s.first == s.end }

// takeBefore removes and returns the entries before key. A nil key is after them all.
func (s *span) takeBefore(key []byte) span {
	taken := *s
	for key != nil && s.first < s.end && bytes.Compare(s.key(s.first), key) < 0 {
		s.first++
	}
	if key == nil {
		s.first = s.end
	}
	taken.end = s.first
	return taken
}

func (s span) prefix() []byte {
	first, last := s.key(s.first), s.key(s.end-1)
	shared := 0
	for shared < min(len(first), len(last)) && first[shared] == last[shared] {
		shared++
	}
	return first[:shared]
}

// pageSize returns about how long a page of these entries is.
func (s span) pageSize() int {
	if s.empty() {
		return 0
	}
	const entryOverhead = 3 // an offset and a key's length
	count := s.end - s.first
	return s.items[s.end-1].end - s.items[s.first].start - (count-1)*len(s.prefix()) + count*entryOverhead
}

// appendPage encodes the entries, of which there must be one at least.
func (s span) appendPage(b []byte) []byte {
	prefix, count := s.prefix(), s.end-s.first
	var wide uint64
	if s.pageSize() > math.MaxUint16 { // whose count of the offsets covers longer lengths of keys
		wide = 1
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(count)<<1|wide), uint64(len(prefix)))
	b = append(b, prefix...)
	offsets := len(b)
	b = append(b, make([]byte, count*2<<wide)...)
	body := len(b)
	for i, item := range s.items[s.first:s.end] {
		if wide != 0 {
			order.PutUint32(b[offsets+4*i:], uint32(len(b)-body))
		} else {
			order.PutUint16(b[offsets+2*i:], uint16(len(b)-body))
		}
		start := item.start + len(prefix)
		b = append(binary.AppendUvarint(b, uint64(item.keyEnd-start)), s.data[start:item.end]...)
	}
	return b
}
