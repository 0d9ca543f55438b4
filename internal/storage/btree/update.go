package btree

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/swapline/swapline/internal/memory"
)

// pageSizes are what pages are filled to, by height. Leaves are small, because a
// lookup reads and checks a whole one. A group's branch is smaller still: it
// sets the size of the group, and so of its buffer.
var pageSizes = [...]int{4 << 10, 2 << 10, 8 << 10}

func pageSizeAt(height int) int { return pageSizes[min(height, len(pageSizes)-1)] }

// A Change sets a key in a tree, or deletes it if Value is nil. An entry with a
// weight counts towards [Totals].
type Change struct {
	Key, Value []byte
	Weight     uint32
	// If Known is set, Replaced is the weight that the key has now, or zero if it is absent. That spares reading its leaf.
	Replaced uint32
	Known    bool
}

// An updater writes the new pages of one commit. It reads only pages of earlier commits.
type updater struct {
	*File
	appenders   [recordHeap]appender
	drain       *drain // nil unless this tree's buffers are being emptied
	unbuffered  bool   // see Batch.Unbuffered
	bufferShare float64
	// busyLeaves is how many more of the leaves that are being rewritten were in the cache than not.
	// If there are more, the new ones take their place there.
	busyLeaves int

	given []Change // what the list of changes was made from

	// Memory that is used again.
	levels                 []*level
	changes, merged, spare list
	leaves                 Window // those of a group mostly lie side by side
	encoded                []byte
}

// A level is the memory for the work at one height.
type level struct {
	children list // of the branch that is being rewritten
	pending  list // entries of the pages that have been taken apart, and not yet written again
}

func newUpdater(f *File, device Device) *updater {
	u := &updater{File: f, bufferShare: f.bufferShare(), leaves: NewWindow(make([]byte, 16*pageSizeAt(0)))}
	u.appenders[branchHeap] = appender{file: f, device: device, part: NewBranches}
	u.appenders[leafHeap] = appender{file: f, device: device, part: NewLeaves}
	return u
}

func (u *updater) level(height int) *level {
	for len(u.levels) <= height {
		u.levels = append(u.levels, new(level))
	}
	return u.levels[height]
}

// update applies changes, which are in key order, to a tree.
func (u *updater) update(t *tree, changes []Change) error {
	u.given = changes
	u.changes.reset()
	var head [binary.MaxVarintLen64]byte
	for i, c := range changes {
		if i > 0 && bytes.Compare(changes[i-1].Key, c.Key) >= 0 || len(c.Key) == 0 {
			panic("btree: changes are out of order, or a key is empty")
		}
		u.changes.add(nil, c.Key, cell{c.Value, c.Weight}.appendHead(head[:0]), c.Value)
	}
	var tops list
	height, err := u.rewriteTop(*t, &tops)
	for ; err == nil && !fitsManifest(&tops); height++ {
		below := tops
		tops = list{}
		err = u.pack(&below, height+1, &tops)
	}
	if *t = (tree{}); tops.len() == 1 {
		*t = tree{height, decodeChild(tops.value(0))}
	}
	return err
}

// fitsManifest reports whether subtrees need no page above them.
func fitsManifest(tops *list) bool {
	return tops.len() == 0 || tops.len() == 1 && decodeChild(tops.value(0)).depth <= 1
}

// rewriteTop adds to out the subtrees that hold all of t's entries after the
// changes, and returns their height. A tall tree's top page is taken away, so
// that one with a single child shrinks.
func (u *updater) rewriteTop(t tree, out *list) (height int, err error) {
	var tops list
	switch {
	case t.top.page.serial == 0:
		mergeLeaf(&page{}, u.changes.all(), &tops)
		return 0, u.pack(&tops, 0, out)
	case t.height <= groupHeight:
		tops.add(nil, nil, nil, t.top.append(nil))
	default:
		top, err := u.branch(t.top.page)
		if err == nil {
			err = u.killPage(t.height, t.top.page)
		}
		if err != nil {
			return 0, err
		}
		tops.addPage(&top, 0, top.count)
		t.height--
	}
	return t.height, u.rewrite(&tops, t.height, nil, u.changes.all(), out)
}

// rewrite applies changes to siblings of one height, whose keys are below end,
// and adds the subtrees that result to out. Neighbours that change are packed
// together, and one that has become small takes in the next.
func (u *updater) rewrite(siblings *list, height int, end []byte, changes span, out *list) error {
	pending := &u.level(height).pending
	for i := range siblings.len() {
		key, c, next := siblings.key(i), decodeChild(siblings.value(i)), end
		if i+1 < siblings.len() {
			next = siblings.key(i + 1)
		}
		own := changes.takeBefore(next)
		forced := pending.len() > 0 && pending.all().pageSize() < pageSizeAt(height)/4 || u.drain.claims(c, height, next)
		var err error
		stays := own.empty() && !forced
		if !stays && height == groupHeight {
			if !own.empty() && bytes.Compare(own.key(own.first), key) < 0 {
				key = own.key(own.first)
			}
			stays, err = u.changeGroup(&c, &own, forced)
		}
		switch {
		case err != nil:
		case stays:
			err = u.pack(pending, height, out)
			out.add(nil, key, nil, c.append(make([]byte, 0, maxChildSize)))
		default:
			err = u.takeApart(c.page, height, next, own, pending)
		}
		if err != nil {
			return err
		}
	}
	return u.pack(pending, height, out)
}

// takeApart deletes a page, and adds its entries to out, with the changes applied.
func (u *updater) takeApart(ref pageRef, height int, end []byte, changes span, out *list) error {
	if height == 0 {
		leaf, cached, err := u.peekLeaf(ref)
		if err != nil {
			return err
		}
		if u.busyLeaves--; cached != nil {
			u.busyLeaves += 2
			memory.PrefetchBytes(cached.bytes())
		}
		mergeLeaf(&leaf, changes, out)
		return u.killPage(height, ref)
	}
	branch, err := u.branch(ref)
	if err != nil {
		return err
	}
	children := &u.level(height).children
	children.reset()
	children.addPage(&branch, 0, branch.count)
	if err := u.rewrite(children, height-1, end, changes, out); err != nil {
		return err
	}
	return u.killPage(height, ref)
}

// peekLeaf returns a leaf, and leaves the cache to the readers. Unless it is cached, it is valid until the next call.
func (u *updater) peekLeaf(ref pageRef) (p page, cached *block, err error) {
	if _, cached = u.source().cache.find(u.source().pageKey(ref.serial)); cached != nil {
		return cached.page(), cached, nil
	}
	raw, err := u.readPageThrough(&u.leaves, 0, ref)
	return parsePage(raw), nil, err
}

func mergeLeaf(leaf *page, changes span, out *list) {
	copied := 0
	for i := changes.first; i < changes.end; i++ {
		place, found := leaf.searchOn(copied, changes.key(i))
		out.addPage(leaf, copied, place)
		if copied = place; found {
			copied++
		}
		if decodeCell(changes.value(i)).value != nil {
			out.add(nil, changes.key(i), nil, changes.value(i))
		}
	}
	out.addPage(leaf, copied, leaf.count)
}

// pack writes entries as pages of one height, adds the pages to out, and empties the list.
func (u *updater) pack(entries *list, height int, out *list) error {
	size, least := pageSizeAt(height), min(height, 1)+1 // a branch needs two children, or the tree never closes
	kind := branchBlock
	if height == 0 {
		kind = leafBlock
	}
	for rest := entries.all(); !rest.empty(); {
		piece := rest
		fit := sort.Search(rest.end-rest.first, func(n int) bool { return span{entries, rest.first, rest.first + n + 1}.pageSize() > size })
		piece.end = min(rest.first+max(fit, least), rest.end)
		if rest.first = piece.end; rest.end-rest.first < least || rest.pageSize() < size/4 {
			piece.end, rest.first = rest.end, rest.end
		}
		c := child{totals: totalsOf(piece, height)}
		var err error
		if c.page, err = u.writePage(kind, piece); err != nil {
			return err
		}
		out.add(nil, piece.key(piece.first), nil, c.append(make([]byte, 0, maxChildSize)))
	}
	if entries.reset(); height == 0 {
		u.busyLeaves = 0
	}
	return nil
}

func totalsOf(entries span, height int) (totals Totals) {
	for i := entries.first; i < entries.end; i++ {
		if height == 0 {
			totals.Add(decodeCell(entries.value(i)).weight, 1)
		} else {
			totals.include(decodeChild(entries.value(i)).totals, 1)
		}
	}
	return totals
}

func (u *updater) writePage(kind blockKind, entries span) (pageRef, error) {
	u.lastPage++
	id := ID{Major: u.lastPage}
	u.encoded = entries.appendPage(u.encoded[:0])
	ref := pageRef{u.lastPage, id.sum(u.encoded)}
	u.pageBytes += int64(len(u.encoded))
	heap := branchHeap
	if kind == leafBlock {
		heap = leafHeap
	}
	if kind != leafBlock || u.busyLeaves > 0 {
		u.source().cache.put(u.source().pageKey(ref.serial), kind, u.encoded)
	}
	return ref, u.appenders[heap].add(record{id, u.encoded, ref.sum})
}

func (u *updater) killPage(height int, ref pageRef) error {
	if ref.serial == 0 {
		return nil
	}
	u.deadPages = append(u.deadPages, ref.serial)
	return u.kill(heapAt(height), ID{Major: ref.serial})
}

// finish adds the new pages to their heaps.
func (u *updater) finish() error {
	for i := range u.appenders {
		if err := u.extend(i, &u.appenders[i]); err != nil {
			return err
		}
	}
	return nil
}
