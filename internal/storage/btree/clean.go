package btree

import (
	"math"
	"slices"
)

// The cleaner gets back the room of dead records. It merges extents that are
// neighbours in their heap, so the heap stays in order, and old records, which
// seldom die, stay apart from new ones.
type cleaner struct {
	file     *File
	died     [heapCount]int64 // bytes, since the last commit
	rankings [heapCount]ranking
	// shrinking is set while extents are moved away from the end of the file.
	shrinking bool
	// stuck counts the commits since the last extent that could be moved, and no
	// extent is moved that was written after lastMovable.
	stuck       int
	lastMovable uint64
	purge       *purge
	// cramped is set from a refused write until there is no more to clean. Each step is
	// then committed by itself, so that the next refusal takes back only its own.
	cramped bool
}

// garbageShares is how much garbage each heap may hold for each live byte. Less
// costs more writing. The trees are small beside the records, and change faster.
var garbageShares = [heapCount]float64{branchHeap: 1, leafHeap: 1, recordHeap: 0.17}

const (
	// garbageSlack is garbage that no heap is cleaned for.
	garbageSlack = 2 << 20
	// Merging an extent that an old snapshot holds frees nothing yet, so the cleaner
	// leaves those alone until garbage is this many times what it allows.
	pinnedGarbageFactor = 3
	// recentCommits is how many commits a snapshot can outlive without being old.
	recentCommits = 2

	// pressingExcess is the garbage from which cleaning comes before shrinking. Under
	// steady writes there is always some.
	pressingExcess = 256 << 20

	// maxWindow is the most extents in one merge.
	maxWindow = 16
	// extentCost is what one more extent is reckoned to cost, in bytes. It makes
	// small ones merge.
	extentCost = 128 << 10
	// A merge that frees a megabyte, and bargain times what it writes, is always made.
	bargain = 4

	// A death counts half once this share of its heap has died since.
	deathHalfLife = 1.0 / 32
)

// Cleaning is what one call of Clean did, and what is left.
type Cleaning struct {
	// More says that another call has work, perhaps only after a commit.
	More bool
	// Commit says that a commit should come before that call.
	Commit bool
	// Held says that an older snapshot is open, and that a call after its release may have work.
	Held bool
	// Freed is the garbage that was removed, out of an Excess that had to go. Both
	// are zero for work that has no deadline.
	Freed, Excess int64
	// Written is the bytes of the new extents.
	Written int64
}

// maxUncommitted is how much space may wait for a commit to free it.
const maxUncommitted = 64 << 20

// Clean takes one step towards a file with little garbage and few holes, which
// writes some megabytes at most. The next commit makes it count. If the disk is
// full, the steps since the last commit are taken back and any purge is given up.
// It must not follow a draft.
func (f *File) Clean() (Cleaning, error) {
	held := slices.ContainsFunc(f.pins.list(), func(p pin) bool { return p.commit < f.root.Commit })
	f.reclaim()
	before := f.written
	step, err := f.cleaner.step()
	if err != nil {
		f.cleaner.takeBack()
		return Cleaning{}, err
	}
	step.Written = f.written - before
	waiting := f.space.retiredBy(f.nextCommit(), f.nextCommit())
	step.Commit = step.Commit || waiting >= maxUncommitted || waiting > 0 && (!step.More || f.cleaner.cramped)
	step.Held, f.cleaner.cramped = held, f.cleaner.cramped && step.More
	return step, nil
}

// takeBack undoes the merges since the last commit. A file system may accept a write,
// drop it for lack of room, and say so only once, by refusing a later one. So after a
// refusal no write that is not synced can be trusted.
func (c *cleaner) takeBack() {
	f := c.file
	c.purge, c.shrinking, c.cramped = nil, false, true
	for i := range f.heaps {
		c.rankings[i].drop()
		for _, e := range f.heaps[i].extents {
			if e.born == f.nextCommit() {
				f.retire(i, e)
			}
		}
		f.heaps[i] = f.committed[i].clone()
	}
	f.space.retired = slices.DeleteFunc(f.space.retired, func(r retiredRun) bool {
		if r.born == f.nextCommit() {
			f.space.free(r.run)
		}
		return r.died == f.nextCommit()
	})
}

func (c *cleaner) step() (Cleaning, error) {
	if c.purge != nil && c.purge.phase < shrinkPhase {
		return c.stepPurge()
	}
	var needs [heapCount]need
	var excess int64
	for heap := range needs {
		needs[heap] = c.needOf(heap)
		excess += needs[heap].excess
	}
	if excess < pressingExcess || c.purge != nil {
		if step, err := c.shrink(); err != nil || step.More {
			return step, err
		}
	}
	for heap, n := range needs {
		if w := c.rankings[heap].choose(&c.file.heaps[heap], n); w.end > 0 {
			return Cleaning{More: true, Freed: min(w.garbage, excess), Excess: excess}, c.rewrite(heap, w.first, w.end)
		}
	}
	return Cleaning{}, nil
}

// committed ages what the cleaner knows of deaths.
func (c *cleaner) committed() {
	c.stuck++
	for i, h := range c.file.heaps {
		if c.rankings[i].drop(); c.died[i] == 0 {
			continue
		}
		decay := math.Exp2(-float64(c.died[i]) / (deathHalfLife * float64(max(measure(h.extents).live, 1))))
		for _, e := range h.extents {
			e.deaths *= max(decay, 0.5) // the deaths of one large commit still say where the next will be
		}
		c.died[i] = 0
	}
}

// A need is how much more garbage a heap has than it may, among the extents that are not spared.
type need struct {
	excess int64
	spared reach
}

func (c *cleaner) needOf(heap int) need {
	extents, pinned := c.file.heaps[heap].extents, c.oldPins(heap)
	var all, unpinned window
	for _, e := range extents {
		if all.grow(e); !pinned.has(e) {
			unpinned.grow(e)
		}
	}
	over := func(w window, factor float64) int64 {
		return max(w.garbage-int64(factor*(garbageShares[heap]*float64(w.live)+garbageSlack)), 0)
	}
	if excess := over(all, pinnedGarbageFactor); excess > over(unpinned, 1) {
		return need{excess: excess}
	}
	return need{over(unpinned, 1), pinned}
}

// A reach is the extents of a heap that were written by a commit, from an ID on. The zero reach has none.
type reach struct {
	commit uint64
	from   ID
}

func (r reach) has(e *extent) bool { return e.born <= r.commit && e.First.compare(r.from) >= 0 }

// oldPins returns a reach with all that old snapshots hold of a heap.
func (c *cleaner) oldPins(heap int) reach {
	all := reach{from: pastAll}
	for _, p := range c.file.pins.list() {
		if p.commit+recentCommits < c.file.root.Commit {
			if all.commit = max(all.commit, p.commit); p.from[heap].compare(all.from) < 0 {
				all.from = p.from[heap]
			}
		}
	}
	return all
}

// merge is rewrite for extents that the heap's ranking did not choose.
func (c *cleaner) merge(heap, first, end int) error {
	c.rankings[heap].drop()
	return c.rewrite(heap, first, end)
}

// rewrite replaces a heap's extents from first to before end by new ones with their live records.
func (c *cleaner) rewrite(heap, first, end int) error {
	f := c.file
	h := &f.heaps[heap]
	written, err := c.copyLive(h.extents[first:end])
	if err != nil {
		for _, e := range written {
			f.retire(heap, e)
		}
		return err
	}
	for _, e := range h.extents[first:end] {
		f.retire(heap, e)
	}
	before := measure(h.extents[first:end])
	for _, e := range written {
		e.deaths = before.deaths * float64(e.live()) / float64(before.live+before.garbage)
	}
	h.replace(first, end, written)
	return nil
}

func (c *cleaner) copyLive(extents []*extent) (written []*extent, err error) {
	a, b := appender{file: c.file, step: stepClean}, extentBuffers.get()
	defer extentBuffers.put(b)
	for _, e := range extents {
		whole, err := e.readWhole(c.file.device, b)
		if err == nil {
			err = e.eachLive(whole, func(_ slot, r record) error { return a.add(r) })
		}
		if err != nil {
			return a.written, err
		}
	}
	return a.finish()
}

// allowedHoles is the room in holes from which a file shrinks. A small one is allowed a
// larger share, since the next commits would fill it again.
func allowedHoles(length int64) int64 {
	return max(length/32, min(length/8, 256<<20), min(length/4, 64<<20), 8<<20)
}

// shrink moves the extent that is nearest to the end of the file into a hole, so that the end can be cut off.
func (c *cleaner) shrink() (Cleaning, error) {
	f := c.file
	heap, place, last := c.lastExtent()
	holes := f.space.freeBelow(last.Offset)
	i := f.space.firstFit(int64(wholeBlocks(int(last.live()))))
	fits := i >= 0 && f.space.holes[i].offset < last.Offset
	if !c.shrinking {
		if !fits || holes < allowedHoles(f.length) || c.oldPins(heap).commit != 0 {
			cut := f.hasLongFreeEnd()
			return Cleaning{More: cut, Commit: cut}, nil
		}
		c.startShrinking()
	}
	if fits && holes >= f.length/256 && last.born <= c.lastMovable {
		c.stuck = 0
		return Cleaning{More: true}, c.merge(heap, place, place+1)
	}
	// What was moved is free only a commit or two later, and may make room for more.
	if c.stuck <= recentCommits || f.length-f.space.end >= truncateStep {
		return Cleaning{More: true, Commit: true}, nil
	}
	c.shrinking = false
	return Cleaning{}, c.endPurge()
}

// startShrinking allows for the commits that the cleaner's last merges take to free their
// space. Later extents have had the choice of all holes, so the moving ends whatever is written.
func (c *cleaner) startShrinking() {
	c.shrinking, c.stuck, c.lastMovable = true, 0, c.file.nextCommit()+recentCommits
}

func (c *cleaner) lastExtent() (heap, place int, last *extent) {
	last = new(extent)
	for i, h := range c.file.heaps {
		for j, e := range h.extents {
			if e.Offset > last.Offset {
				heap, place, last = i, j, e
			}
		}
	}
	return heap, place, last
}
