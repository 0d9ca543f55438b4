package btree

import (
	"bytes"
	"encoding/binary"

	"github.com/swapline/swapline/internal/memory"
)

// changeGroup puts changes into a group's buffer, and reports that the group
// stays. Or it empties the buffer, and adds what was there to the changes, which
// the caller then applies to the leaves.
//
// A buffer is written again whenever it changes. It is emptied once that has
// cost as many bytes as rewriting the leaves that it concerns. For evenly spread
// changes that is the best moment, whatever their rate. Changes that lie close
// together go straight to their leaves. A deletion counts as half a leaf, since
// what it hides takes room, and time in every scan.
func (u *updater) changeGroup(c *child, changes *span, forced bool) (stays bool, err error) {
	branch, err := u.branch(c.page)
	if err != nil {
		return false, err
	}
	old, err := u.buffered(c.buffer)
	if err != nil {
		return false, err
	}
	memory.PrefetchBytes(old.body) // it is searched all over, and then copied
	if err := u.killPage(groupHeight, c.buffer); err != nil {
		return false, err
	}
	spent := c.spent + len(old.offsets) + len(old.body) + changes.pageSize()
	for i := changes.first; i < changes.end; i++ {
		if decodeCell(changes.value(i)).value == nil {
			spent += pageSizeAt(0) / 2
		}
	}
	if forced || u.unbuffered || spent >= leavesTouched(&branch, &old, *changes)*c.leafCost() {
		*changes = u.unbuffer(&old, *changes)
		return false, nil
	}
	if err := u.buffer(c, &branch, &old, *changes); err != nil {
		return false, err
	}
	c.spent = spent
	c.buffer, err = u.writePage(bufferBlock, u.merged.all())
	return true, err
}

// leafCost is what a group takes rewriting a leaf to cost: between a quarter and seven quarters of the truth.
// Groups that were written together would otherwise all empty their buffers in one commit, which would rewrite the whole tree.
func (c *child) leafCost() int {
	const steps = 1 << 10
	drawn := int(cacheKey{block: c.page.serial}.hash() % steps)
	return pageSizeAt(0)/4 + pageSizeAt(0)*3/2*drawn/steps
}

// leavesTouched returns how many of a group's leaves have an entry in the buffer or a change.
func leavesTouched(branch, buffered *page, changes span) (touched int) {
	key := bytes.Clone(branch.prefix)
	for i, before := 1, 0; i <= branch.count; i++ {
		end, next := buffered.count, []byte(nil)
		if i < branch.count {
			suffix, _ := branch.cut(i)
			key = append(key[:len(branch.prefix)], suffix...)
			next = key
			end, _ = buffered.search(next)
		}
		if own := changes.takeBefore(next); !own.empty() || end > before {
			touched++
		}
		before = end
	}
	return touched
}

// buffer makes the entries of a group's next buffer, in u.merged, and keeps the group's totals right.
// The changes are a span of u.changes.
func (u *updater) buffer(c *child, branch, old *page, changes span) (err error) {
	u.merged.reset()
	var head [binary.MaxVarintLen32]byte
	var leaf page
	var cached *block
	copied, leafPlace, weighed := 0, -1, weighsAnything(branch)
	for i := changes.first; i < changes.end; i++ {
		key := changes.key(i)
		place, found := old.search(key)
		u.merged.addPage(old, copied, place)
		var hidden, replaced uint32
		if copied = place; found {
			var encoded []byte
			hidden, encoded = splitBuffered(old.value(place))
			replaced, copied = decodeCell(encoded).weight, place+1
		} else if given := &u.given[i]; given.Known {
			hidden, replaced = given.Replaced, given.Replaced
		} else if at := branch.route(key); at >= 0 && weighed {
			if at != leafPlace {
				if leaf, cached, err = u.peekLeaf(decodeChild(branch.value(at)).page); err != nil {
					return err
				}
				leafPlace = at
			}
			hidden = weightOf(key, &leaf, cached)
			replaced = hidden
		}
		c.totals.Add(replaced, -1)
		c.totals.Add(decodeCell(changes.value(i)).weight, 1)
		u.merged.add(nil, key, binary.AppendUvarint(head[:0], uint64(hidden)), changes.value(i))
	}
	u.merged.addPage(old, copied, old.count)
	return nil
}

// weightOf returns the weight of a key in what peekLeaf returned, or zero.
func weightOf(key []byte, leaf *page, cached *block) uint32 {
	if cached == nil {
		return cellIf(leaf.find(key)).weight
	}
	cached.prefetchSearch(key)
	return cellIf(cached.find(key)).weight
}

// weighsAnything reports whether any entry in a group's leaves has a weight.
func weighsAnything(branch *page) bool {
	for i := range branch.count {
		if decodeChild(branch.value(i)).totals.Count > 0 {
			return true
		}
	}
	return false
}

// unbuffer returns a buffer's entries and the newer changes, as one list of changes.
func (u *updater) unbuffer(old *page, changes span) span {
	u.pushed.reset()
	copied := 0
	copyUpTo := func(end int) {
		for ; copied < end; copied++ {
			suffix, value := old.entry(copied)
			_, encoded := splitBuffered(value)
			u.pushed.add(old.prefix, suffix, nil, encoded)
		}
	}
	for i := changes.first; i < changes.end; i++ {
		place, found := old.search(changes.key(i))
		if copyUpTo(place); found {
			copied++
		}
		u.pushed.add(nil, changes.key(i), nil, changes.value(i))
	}
	copyUpTo(old.count)
	return u.pushed.all()
}

// A drain empties every buffer once, some in each commit, so that the leaves
// hold nothing that has been deleted or replaced.
type drain struct {
	tree   int
	from   []byte // the groups below this key are done
	groups int    // how many more this commit may empty
}

// drainStep rewrites about 16 MB of leaves.
const drainStep = 48

// claims reports whether the drain needs a subtree, whose keys are below end, taken apart.
func (d *drain) claims(c child, height int, end []byte) bool {
	if d == nil || d.groups == 0 || height < groupHeight || end != nil && bytes.Compare(end, d.from) <= 0 {
		return false
	}
	if height > groupHeight {
		return true
	}
	if c.buffer.serial == 0 {
		return false
	}
	if end != nil { // after the last group, what is left of the step says that the tree is done
		d.from, d.groups = bytes.Clone(end), d.groups-1
	}
	return true
}
