package btree

import (
	"bytes"
	"encoding/binary"
	"math"
)

// A change to a key costs a few dozen bytes, and rewriting its leaf costs thousands. So a group's changes gather in
// buffers first. But a buffer too is written whole, and a single one would be written again by nearly every commit.
// So there is a stack of them. A commit's changes go on top, and each buffer is merged into the one below once it
// has cost a few times as much as rewriting that one would. The last is merged into the leaves in the same way.
// See journal/decisions/storage/stacked-buffers.md.

// A group is a branch above leaves, with its buffers, while it is being changed.
type group struct {
	*child
	branch page
	pages  [mostBuffers]page
}

// changeGroup puts changes into a group's buffers, and reports that the group stays. Or it empties
// the buffers, and adds what was there to the changes, which the caller then applies to the leaves.
func (u *updater) changeGroup(c *child, changes *span, forced bool) (stays bool, err error) {
	g := group{child: c}
	if err := u.load(&g); err != nil {
		return false, err
	}
	if err := u.weigh(&g, *changes); err != nil {
		return false, err
	}
	size, extra := changes.pageSize(), u.deletionCost(*changes)
	kept := 0
	if !forced && !u.unbuffered {
		kept = u.buffersToKeep(&g, size, extra)
	}
	spent := g.spentFrom(kept)
	if err := u.mergeDown(&g, kept); err != nil {
		return false, err
	}
	merged := u.merged.all()
	cost := merged.pageSize() + extra
	if forced || u.unbuffered || kept == 0 && u.leavesAreDue(&g, size, spent+cost) {
		*changes = u.unbuffer()
		return false, nil
	}
	g.buffers[kept], g.depth = bufferRef{spent: spent}, kept+1
	for i := range g.stack() {
		g.buffers[i].spent += cost
	}
	g.buffers[kept].pageRef, err = u.writePage(bufferBlock, merged)
	return true, err
}

func (u *updater) load(g *group) (err error) {
	g.branch, err = u.branch(g.page)
	for i := 0; i < g.depth && err == nil; i++ {
		g.pages[i], err = u.buffered(g.buffers[i].pageRef)
	}
	return err
}

// tallestStack returns how many buffers a group may have.
func (u *updater) tallestStack() int {
	if u.format == OldestFormat {
		return 1
	}
	return mostBuffers
}

// deletionCost makes each deletion count as half a leaf, since what it hides takes room, and time in every scan.
func (u *updater) deletionCost(changes span) (cost int) {
	for i := changes.first; i < changes.end; i++ {
		if decodeCell(changes.value(i)).value == nil {
			cost += u.tallestStack() * pageSizeAt(0) / 2
		}
	}
	return cost
}

// spentFrom returns what has been spent at a place in the stack and above.
func (g *group) spentFrom(place int) int {
	if place < g.depth {
		return g.buffers[place].spent
	}
	return 0
}

// sizeFrom returns the bytes of the buffers at a place in the stack and above.
func (g *group) sizeFrom(place int) (size int) {
	for i := place; i < g.depth; i++ {
		size += g.pages[i].size()
	}
	return size
}

// buffersToKeep returns how many stay below the one that takes changes of a size. Each of the places
// above a buffer costs about as much as rewriting that one does, if it is rewritten at the best moment.
func (u *updater) buffersToKeep(g *group, size, extra int) int {
	if u.crowded(g.sizeFrom(0)+size, size, g.page.spread(g.branch.count*pageSizeAt(0))) {
		return 0
	}
	kept := min(g.depth, u.tallestStack()-1)
	for ; kept > 0; kept-- {
		above := g.spentFrom(kept) + g.sizeFrom(kept) + size + extra
		rewriting := g.buffers[kept-1].spread(g.pages[kept-1].size())
		if above < (u.tallestStack()-kept)*rewriting {
			break
		}
	}
	return kept
}

// leavesAreDue reports whether u.merged, which has changes of a size and all of the group's buffers,
// should go to the leaves. Only those that it concerns count, so changes that lie close together go soon.
func (u *updater) leavesAreDue(g *group, size, spent int) bool {
	rewriting := g.page.spread(leavesTouched(&g.branch, u.merged.all()) * pageSizeAt(0))
	return spent >= u.tallestStack()*rewriting || u.crowded(u.merged.all().pageSize(), size, rewriting)
}

// crowded reports whether buffers take too much room beside their leaves. Every lookup passes through
// them, so they must fit in the cache. But they may always hold what a single one would, at commits of this size.
func (u *updater) crowded(buffered, size, leaves int) bool {
	return float64(buffered) >= max(u.bufferShare*float64(leaves), math.Sqrt(2*float64(size)*float64(leaves)))
}

// bufferShare returns how large a group's buffers may grow, for each byte of its leaves.
// On average they are 0.6 times that, so they take at most two fifths of the cache.
func (f *File) bufferShare() float64 {
	const most, cacheShare = 0.5, 2.0 / 3
	return min(most, cacheShare*float64(f.source().cache.limit)/float64(f.leafBytes()+1))
}

// spread returns between a quarter and seven quarters of a cost, by a draw that is fixed for a page. Groups that were
// written together would otherwise all empty their buffers in one commit, which would rewrite the whole tree.
func (r pageRef) spread(cost int) int {
	const steps = 1 << 10
	drawn := int(cacheKey{block: r.serial}.hash() % steps)
	return cost/4 + cost*3/2*drawn/steps
}

// leavesTouched returns how many of a group's leaves have one of the entries.
func leavesTouched(branch *page, entries span) (touched int) {
	key := bytes.Clone(branch.prefix)
	for i := 1; i <= branch.count; i++ {
		var next []byte
		if i < branch.count {
			suffix, _ := branch.cut(i)
			key = append(key[:len(branch.prefix)], suffix...)
			next = key
		}
		if own := entries.takeBefore(next); !own.empty() {
			touched++
		}
	}
	return touched
}

// weigh makes the entries of a buffer on top of all the group's, in u.merged, and keeps the group's totals right.
// The changes are a span of u.changes.
func (u *updater) weigh(g *group, changes span) (err error) {
	u.merged.reset()
	var head [binary.MaxVarintLen32]byte
	below, weighsAnything := weigher{updater: u, group: g, place: -1}, g.totals.Count > 0
	for i := changes.first; i < changes.end; i++ {
		var hidden uint32
		if given := &u.given[i]; given.Known {
			hidden = given.Replaced
		} else if weighsAnything {
			hidden, err = below.weight(hashed(changes.key(i)))
		}
		if err != nil {
			return err
		}
		g.totals.Add(hidden, -1)
		g.totals.Add(decodeCell(changes.value(i)).weight, 1)
		u.merged.add(nil, changes.key(i), binary.AppendUvarint(head[:0], uint64(hidden)), changes.value(i))
	}
	return nil
}

// A weigher looks up the weights of a group's keys. It keeps the last leaf, as the next key may be there too.
type weigher struct {
	updater *updater
	group   *group
	place   int
	leaf    page
	cached  *block
}

func (w *weigher) weight(key hashedKey) (uint32, error) {
	found, buffered, err := w.updater.findBuffered(w.group.child, key)
	place := w.group.branch.route(key.bytes)
	if buffered || err != nil || place < 0 {
		return found.weight, err
	}
	if place != w.place {
		w.place = place
		w.leaf, w.cached, err = w.updater.peekLeaf(decodeChild(w.group.branch.value(place)).page)
	}
	if w.cached == nil {
		return cellIf(w.leaf.find(key.bytes)).weight, err
	}
	w.cached.prefetchSearch(key)
	return cellIf(w.cached.find(key)).weight, nil
}

// mergeDown takes all but so many buffers off the stack, and adds their entries to u.merged.
func (u *updater) mergeDown(g *group, kept int) error {
	for ; g.depth > kept; g.depth-- {
		u.spare.reset()
		mergeBuffer(&g.pages[g.depth-1], &u.merged, &u.spare)
		u.merged, u.spare = u.spare, u.merged
		if err := u.killPage(groupHeight, g.buffers[g.depth-1].pageRef); err != nil {
			return err
		}
	}
	return nil
}

// mergeBuffer adds to out the entries of a buffer and of the one just above it.
// Where both have a key, the newer cell now hides what the older one hid.
func mergeBuffer(older *page, newer, out *list) {
	copied := 0
	for i := range newer.len() {
		place, found := older.searchOn(copied, newer.key(i))
		out.addPage(older, copied, place)
		copied = place
		if !found {
			out.add(nil, newer.key(i), nil, newer.value(i))
			continue
		}
		var head [binary.MaxVarintLen32]byte
		hidden, _ := splitBuffered(older.value(place))
		_, encoded := splitBuffered(newer.value(i))
		out.add(nil, newer.key(i), binary.AppendUvarint(head[:0], uint64(hidden)), encoded)
		copied++
	}
	out.addPage(older, copied, older.count)
}

// unbuffer returns the entries of u.merged as changes to leaves.
func (u *updater) unbuffer() span {
	u.spare.reset()
	for i := range u.merged.len() {
		_, encoded := splitBuffered(u.merged.value(i))
		u.spare.add(nil, u.merged.key(i), nil, encoded)
	}
	return u.spare.all()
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
	if c.depth == 0 {
		return false
	}
	if end != nil { // after the last group, what is left of the step says that the tree is done
		d.from, d.groups = bytes.Clone(end), d.groups-1
	}
	return true
}
