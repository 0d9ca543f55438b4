package btree

import (
	"errors"
	"math"
)

// The cleaner gets back the room of dead records. It merges extents that are
// neighbours in their heap, so the heap stays in order, and old records, which
// seldom die, stay apart from new ones.
type cleaner struct {
	file *File
	died [heapCount]int64 // bytes, since the last commit
	// shrinking is set while extents are moved away from the end of the file.
	shrinking bool
	// stuck counts the commits since the last extent that could be moved, and no
	// extent is moved that was written after lastMovable.
	stuck       int
	lastMovable uint64
	began       uint64 // the first commit of the shrinking
	purge       *purge
	drain       *drain
	// inPlace is set during a step that must not make the file longer.
	inPlace bool
}

// garbageShares is how much garbage each heap may hold for each live byte. Less
// costs more writing. The trees are small beside the records, and change faster.
var garbageShares = [heapCount]float64{branchHeap: 1, leafHeap: 0.5, recordHeap: 0.17}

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
// full, the step loses nothing and any purge or drain is given up.
func (f *File) Clean() (Cleaning, error) {
	f.reclaim()
	before := f.written
	step, err := f.cleaner.step()
	if err != nil {
		f.StopCleaning()
		return Cleaning{}, err
	}
	step.Written = f.written - before
	waiting := f.space.retiredBy(f.nextCommit(), f.nextCommit())
	step.Commit = step.Commit || waiting >= maxUncommitted || waiting > 0 && !step.More
	return step, nil
}

// CleanInPlace is Clean, but takes the disk for full rather than make the file longer.
func (f *File) CleanInPlace() (Cleaning, error) {
	f.cleaner.inPlace = true
	defer func() { f.cleaner.inPlace = false }()
	return f.Clean()
}

// StopCleaning gives up any purge, drain or shrinking.
func (f *File) StopCleaning() {
	f.cleaner.purge, f.cleaner.drain, f.cleaner.shrinking = nil, nil, false
}

func (c *cleaner) step() (Cleaning, error) {
	if c.stepDrain() {
		return Cleaning{More: true, Commit: true}, nil
	}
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
		if w := choose(c.file.heaps[heap].extents, n); w.end > 0 {
			return Cleaning{More: true, Freed: min(w.garbage, excess), Excess: excess}, c.merge(heap, w.first, w.end)
		}
	}
	return Cleaning{}, nil
}

// committed ages what the cleaner knows of deaths.
func (c *cleaner) committed() {
	c.stuck++
	for i, h := range c.file.heaps {
		if c.died[i] == 0 {
			continue
		}
		decay := math.Exp2(-float64(c.died[i]) / (deathHalfLife * float64(max(measure(h.extents).live, 1))))
		for _, e := range h.extents {
			e.deaths *= max(decay, 0.5) // the deaths of one large commit still say where the next will be
		}
		c.died[i] = 0
	}
}

// A window is neighbouring extents of a heap.
type window struct {
	first, end    int
	live, garbage int64
	deaths        float64
}

func (w *window) grow(e *extent) {
	w.end, w.live, w.garbage, w.deaths = w.end+1, w.live+e.live(), w.garbage+e.garbage(), w.deaths+e.deaths
}

func measure(extents []*extent) (w window) {
	for _, e := range extents {
		w.grow(e)
	}
	return w
}

// gain is the bytes that merging frees, counting the extents that it saves.
func (w *window) gain() int64 {
	return w.garbage + extentCost*(int64(w.end-w.first)-(w.live+usualExtent-1)/usualExtent)
}

// A need is how much more garbage a heap has than it may, among the extents that were written after a commit.
type need struct {
	excess int64
	after  uint64
}

func (c *cleaner) needOf(heap int) need {
	extents, pinned := c.file.heaps[heap].extents, c.newestOldPin()
	var all, unpinned window
	for _, e := range extents {
		if all.grow(e); e.born > pinned {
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

// choose returns the window to merge next, if any.
func choose(extents []*extent, n need) (best window) {
	all := measure(extents)
	// An extent whose records are still dying fast gets cheaper to clean by waiting.
	// So the best window is not the emptiest, but the one that would gain least from that.
	usualDeaths := (all.deaths + 1) / float64(all.live+1)
	bestScore := 0.0
	for first := range extents {
		w := window{first: first, end: first}
		for w.end < min(first+maxWindow, len(extents)) && extents[w.end].born > n.after {
			w.grow(extents[w.end])
			gain, written := w.gain(), float64(w.live+extentCost)
			if gain <= 0 || (n.excess == 0 || w.garbage == 0) && gain < max(bargain*w.live, usualExtent/2) {
				continue
			}
			if score := float64(gain) * float64(gain) / (written * (w.deaths + usualDeaths*written/4)); score > bestScore {
				best, bestScore = w, score
			}
		}
	}
	return best
}

// newestOldPin returns the last commit that an old snapshot holds, or zero.
func (c *cleaner) newestOldPin() (commit uint64) {
	for _, pin := range c.file.pins.list() {
		if pin+recentCommits < c.file.root.Commit {
			commit = pin
		}
	}
	return commit
}

// merge rewrites the live records of a heap's extents from first to before end.
func (c *cleaner) merge(heap, first, end int) error {
	f := c.file
	h := &f.heaps[heap]
	written, err := c.copyLive(h.extents[first:end])
	if err == nil {
		err = c.secure()
	}
	if err != nil {
		for _, e := range written {
			f.retire(e)
		}
		return err
	}
	for _, e := range h.extents[first:end] {
		f.retire(e)
	}
	before := measure(h.extents[first:end])
	for _, e := range written {
		e.deaths = before.deaths * float64(e.live()) / float64(before.live+before.garbage)
	}
	h.replace(first, end, written)
	return nil
}

// secure syncs what a merge has written. A full disk may drop a write and tell only the next,
// so a merge that is refused could otherwise hide the loss of an earlier one.
func (c *cleaner) secure() error {
	if err := c.file.device.Sync(stepCleanSync); err != nil {
		// The cause is kept as text alone: a failed sync is final, even for lack of space.
		return errors.New("sync the cleaner's work: " + err.Error())
	}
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
