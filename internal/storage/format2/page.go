package format2

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// This file reads bbolt's pages. bbolt's own reader trusts the file: a branch that
// points to itself overflows the stack, which no Go program survives.

const (
	pageSize       = 16 << 10
	pageHeaderSize = 16 // id u64, kind u16, count u16, overflow u32
	elementSize    = 16 // in branches and leaves alike

	branchPage = 0x01
	leafPage   = 0x02

	// maxDepth stops a cycle. A branch has two children or more, so no file is this deep.
	maxDepth = 48
)

var order = binary.LittleEndian

type pageID uint64

// damage is what the code that reads mapped pages panics with. A fault in the
// map is a panic anyway, so both take one road out: catchDamage.
type damage struct{ error }

func damaged(format string, args ...any) damage {
	return damage{fmt.Errorf("%w: %s", vfs.ErrDamaged, fmt.Sprintf(format, args...))}
}

// catchDamage turns damage and memory faults into *err. Use it as
//
//	defer catchDamage(&err, debug.SetPanicOnFault(true))
func catchDamage(err *error, panicOnFault bool) {
	debug.SetPanicOnFault(panicOnFault)
	switch cause := recover().(type) {
	case nil:
	case damage:
		*err = cause.error
	case interface{ Addr() uintptr }:
		*err = errors.New("the disk failed a read of the storage file")
	default:
		panic(cause)
	}
}

// A node is a branch or a leaf, with its overflow pages.
type node []byte

func (n node) kind() uint16 { return order.Uint16(n[8:]) }
func (n node) count() int   { return int(order.Uint16(n[10:])) }
func (n node) isLeaf() bool { return n.kind() == leafPage }

// field returns the 32-bit field at the given offset in element i.
func (n node) field(i, offset int) int {
	return int(order.Uint32(n[pageHeaderSize+i*elementSize+offset:]))
}

// keyField is the offset of an element's position field; the key's length
// follows it. A leaf element starts with flags, a branch element does not.
func (n node) keyField() int {
	if n.isLeaf() {
		return 4
	}
	return 0
}

// span returns size bytes at pos, which counts from the start of element i.
func (n node) span(i, pos, size int) []byte {
	start := pageHeaderSize + i*elementSize + pos
	if start+size > len(n) {
		panic(damaged("an entry runs past the end of page %d", order.Uint64(n)))
	}
	return n[start : start+size : start+size]
}

func (n node) key(i int) []byte {
	at := n.keyField()
	return n.span(i, n.field(i, at), n.field(i, at+4))
}

// value returns the stored value of element i of a leaf.
func (n node) value(i int) []byte {
	return n.span(i, n.field(i, 4)+n.field(i, 8), n.field(i, 12))
}

// child returns the page that element i of a branch points to.
func (n node) child(i int) pageID {
	return pageID(order.Uint64(n[pageHeaderSize+i*elementSize+8:]))
}

// after returns the first element whose key is greater than key.
func (n node) after(key []byte) int {
	lo, hi := 0, n.count()
	for lo < hi {
		if mid := (lo + hi) / 2; bytes.Compare(n.key(mid), key) <= 0 {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// asNode checks the header of a branch or leaf. The first key directly follows
// the last element, which exposes a wrong count.
func asNode(raw []byte) node {
	n := node(raw)
	switch {
	case len(n) < pageHeaderSize:
		panic(damaged("a page is shorter than its header"))
	case n.kind() != leafPage && (n.kind() != branchPage || n.count() == 0):
		panic(damaged("page %d is neither a branch nor a leaf", order.Uint64(n)))
	case pageHeaderSize+n.count()*elementSize > len(n),
		n.count() > 0 && n.field(0, n.keyField()) != n.count()*elementSize:
		panic(damaged("page %d has a wrong entry count", order.Uint64(n)))
	}
	return n
}

// pages is the mapped part of a file that one commit covers.
type pages []byte

// page returns a page and its overflow pages.
func (p pages) page(id pageID) []byte {
	if id < firstDataPage || id >= pageID(len(p)/pageSize) {
		panic(damaged("page %d is outside the file", id))
	}
	raw := p[int(id)*pageSize:]
	size := (1 + int(order.Uint32(raw[12:]))) * pageSize
	if pageID(order.Uint64(raw)) != id || size > len(raw) {
		panic(damaged("page %d has a broken header", id))
	}
	return raw[:size]
}

// descend returns child i of a branch, whose first key the branch repeats.
func (p pages) descend(branch node, i, depth int) node {
	id := branch.child(i)
	n := asNode(p.page(id))
	if depth > maxDepth || n.count() == 0 || !bytes.Equal(n.key(0), branch.key(i)) {
		panic(damaged("page %d does not belong under page %d", id, order.Uint64(branch)))
	}
	return n
}

// leafFor returns the leaf under root where key belongs, and the first key of
// the following leaf, or nil at the last one.
func (p pages) leafFor(root node, key []byte) (leaf node, next []byte) {
	n := root
	for depth := 0; !n.isLeaf(); depth++ {
		i := max(n.after(key), 1)
		if i < n.count() {
			next = n.key(i)
		}
		n = p.descend(n, i-1, depth)
	}
	return n, next
}
