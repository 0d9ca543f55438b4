package btree

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// The cleaner gets back the room of dead records. It merges extents that are
// neighbours in their heap, so the heap stays in order, and old records, which
// seldom die, stay apart from new ones.
type cleaner struct {
	file *File
	died [poolCount]int64 // bytes, since the last commit
	// shrinking is set while extents are moved away from the end of the file.
	shrinking bool
	// stuck counts the commits since the last extent that could be moved, and no
	// extent is moved that was written after lastMovable.
	stuck       int
	lastMovable uint64
	began       uint64 // the first commit of the shrinking
	purge       *purge
	drain       *drain
	leeway      int64  // see SetLeeway
	merging     *Merge // between BeginClean and EndClean
}

// garbageShares is how much garbage each pool may hold for each live byte. Less
// costs more writing. The trees are small beside the records, and change faster.
var garbageShares = [poolCount]float64{branchHeap: 2, leafHeap: 0.5, recordHeap: 0.17}

const (
	// garbageSlack is garbage that no pool is cleaned for.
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

	// A death counts half once this share of its pool has died since.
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

// Space may wait for a commit to free it until it is this much, and this share of the file.
const maxUncommitted, uncommittedShare = 64 << 20, 16

// Clean takes one step towards a file with little garbage and few holes, which
// writes some megabytes at most. The next commit makes it count. If the disk is
// full, the step loses nothing and any purge or drain is given up.
func (f *File) Clean() (Cleaning, error) {
	step, m, err := f.BeginClean(Goal{})
	if m == nil {
		return step, err
	}
	m.Copy(f.device, nil)
	return f.EndClean(m)
}

// A Goal makes a step of the cleaner longer: until it frees so many bytes of the excess, or writes so many.
type Goal struct{ Free, Write int64 }

// BeginClean is Clean, except that it only plans the removal of ordinary garbage. If it returns
// a Merge, the caller must have that copied and then call EndClean, before any other step of the cleaner.
func (f *File) BeginClean(goal Goal) (Cleaning, *Merge, error) {
	f.reclaim()
	before := f.written.total()
	step, err := f.cleaner.step(goal)
	if m := f.cleaner.merging; m != nil {
		return step, m, nil
	}
	step.Written = f.written.total() - before
	step, err = f.endStep(step, err)
	return step, nil, err
}

// EndClean ends the step whose Merge has been copied.
func (f *File) EndClean(m *Merge) (Cleaning, error) {
	f.cleaner.merging = nil
	return f.endStep(m.step, m.adopt())
}

func (f *File) endStep(step Cleaning, err error) (Cleaning, error) {
	if err != nil {
		f.StopCleaning()
		return Cleaning{}, err
	}
	waiting := f.space.retiredBy(f.nextCommit(), f.nextCommit())
	step.Commit = step.Commit || waiting >= max(maxUncommitted, f.length/uncommittedShare) || waiting > 0 && !step.More
	return step, nil
}

// CleanInPlace is Clean, but takes the disk for full rather than make the file longer.
func (f *File) CleanInPlace() (Cleaning, error) {
	f.inPlace = true
	defer func() { f.inPlace = false }()
	return f.Clean()
}

// SetLeeway lets the file hold so many more bytes of dead records, and as many of free space, before that is worth any writing. A purge ignores it.
func (f *File) SetLeeway(bytes int64) { f.cleaner.leeway = bytes }

// StopCleaning gives up any purge, drain or shrinking.
func (f *File) StopCleaning() {
	f.cleaner.purge, f.cleaner.drain, f.cleaner.shrinking = nil, nil, false
}

func (c *cleaner) step(goal Goal) (Cleaning, error) {
	if c.stepDrain() {
		return Cleaning{More: true, Commit: true}, nil
	}
	if c.purge != nil && c.purge.phase < shrinkPhase {
		return c.stepPurge()
	}
	var needs [poolCount]need
	var excess int64
	for pool := range needs {
		needs[pool] = c.needOf(pool)
		excess += needs[pool].excess
	}
	if excess < pressingExcess || c.purge != nil {
		if step, err := c.shrink(); err != nil || step.More {
			return step, err
		}
	}
	m := c.plan(needs, goal)
	if len(m.parts) == 0 {
		return Cleaning{}, nil
	}
	c.merging, m.step.More, m.step.Freed, m.step.Excess = m, true, min(m.step.Freed, excess), excess
	return m.step, nil
}

// plan takes the best window of the first pool that has one, and more for as long as the goal asks.
func (c *cleaner) plan(needs [poolCount]need, goal Goal) *Merge {
	m := newMerge(c.file)
	for pool, n := range needs {
		left := n.excess
		for _, w := range choose(c.file.pool(pool), n) {
			m.add(pool+w.heap, w.first, w.end)
			m.step.Freed, m.step.Written = m.step.Freed+w.garbage, m.step.Written+w.live
			if m.step.Freed >= goal.Free || m.step.Written >= goal.Write {
				return m
			}
			if left -= w.garbage; left <= 0 {
				break
			}
		}
	}
	return m
}

// committed ages what the cleaner knows of deaths.
func (c *cleaner) committed() {
	c.stuck++
	for i := range poolCount {
		if c.died[i] == 0 {
			continue
		}
		pool := c.file.pool(i)
		decay := math.Exp2(-float64(c.died[i]) / (deathHalfLife * float64(max(measure(extentsOf(pool)).live, 1))))
		for e := range extentsOf(pool) {
			e.deaths *= max(decay, 0.5) // the deaths of one large commit still say where the next will be
		}
		c.died[i] = 0
	}
}

// A window is neighbouring extents of a heap.
type window struct {
	heap          int // in its pool
	first, end    int
	live, garbage int64
	deaths        float64
	score         float64 // of merging it
}

func (w *window) grow(e *extent) {
	w.end, w.live, w.garbage, w.deaths = w.end+1, w.live+e.live(), w.garbage+e.garbage(), w.deaths+e.deaths
}

func measure(extents iter.Seq[*extent]) (w window) {
	for e := range extents {
		w.grow(e)
	}
	return w
}

// gain is the bytes that merging frees, counting the extents that it saves.
func (w *window) gain() int64 {
	return w.garbage + extentCost*(int64(w.end-w.first)-(w.live+usualExtent-1)/usualExtent)
}

// A need is how much more garbage a pool has than it may, among the extents that were written after a commit.
type need struct {
	excess int64
	after  uint64
}

func (c *cleaner) needOf(pool int) need {
	pinned := c.newestOldPin()
	var all, unpinned window
	for e := range extentsOf(c.file.pool(pool)) {
		if all.grow(e); e.born > pinned {
			unpinned.grow(e)
		}
	}
	var leeway int64
	if pool == recordHeap {
		leeway = c.leeway
	}
	over := func(w window, factor float64) int64 {
		return max(w.garbage-leeway-int64(factor*(garbageShares[pool]*float64(w.live)+garbageSlack)), 0)
	}
	if excess := over(all, pinnedGarbageFactor); excess > over(unpinned, 1) {
		return need{excess: excess}
	}
	return need{over(unpinned, 1), pinned}
}

// choose returns the windows that are worth merging, the best first. None overlaps another.
func choose(pool []heap, n need) []window {
	var windows []window
	all, taken := measure(extentsOf(pool)), make([][]bool, len(pool))
	for i, h := range pool {
		windows = append(windows, candidates(i, h.extents, all, n)...)
		taken[i] = make([]bool, len(h.extents))
	}
	slices.SortFunc(windows, func(a, b window) int { return cmp.Or(cmp.Compare(b.score, a.score), a.first-b.first) })
	chosen := windows[:0]
	for _, w := range windows {
		if !slices.Contains(taken[w.heap][w.first:w.end], true) {
			for i := w.first; i < w.end; i++ {
				taken[w.heap][i] = true
			}
			chosen = append(chosen, w)
		}
	}
	return chosen
}

// candidates returns the best window that starts at each extent of a heap, if any is worth merging.
func candidates(heap int, extents []*extent, all window, n need) (windows []window) {
	// An extent whose records are still dying fast gets cheaper to clean by waiting.
	// So the best window is not the emptiest, but the one that would gain least from that.
	usualDeaths := (all.deaths + 1) / float64(all.live+1)
	for first := range extents {
		w, best := window{heap: heap, first: first, end: first}, window{}
		for w.end < min(first+maxWindow, len(extents)) && extents[w.end].born > n.after {
			w.grow(extents[w.end])
			gain, written := w.gain(), float64(w.live+extentCost)
			if gain <= 0 || (n.excess == 0 || w.garbage == 0) && gain < max(bargain*w.live, usualExtent/2) {
				continue
			}
			if w.score = float64(gain) * float64(gain) / (written * (w.deaths + usualDeaths*written/4)); w.score > best.score {
				best = w
			}
		}
		if best.end > 0 {
			windows = append(windows, best)
		}
	}
	return windows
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
