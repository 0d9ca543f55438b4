package btree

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

// score says how good it is to merge the window now, and is zero if that should not be done.
//
// An extent whose records are still dying fast gets cheaper to clean by waiting.
// So the best window is not the emptiest, but the one that would gain least from that.
func (w *window) score(n need, usualDeaths float64) float64 {
	gain, written := w.gain(), float64(w.live+extentCost)
	if gain <= 0 || (n.excess == 0 || w.garbage == 0) && gain < max(bargain*w.live, usualExtent/2) {
		return 0
	}
	return float64(gain) * float64(gain) / (written * (w.deaths + usualDeaths*written/4))
}

// A ranking has the best window that starts at each of a heap's extents. Making one
// takes longer than a merge in a large file. Records die only at a commit, so it
// serves for all merges until then.
type ranking struct {
	candidates []candidate // by the extents' places when it was made
	// What the scores depend on.
	pressed bool
	spared  reach
}

type candidate struct {
	first  ID
	length int32
	score  float32
}

// choose returns the window to merge next, if any. The caller must merge it, and
// must drop the ranking after any other change to the heap.
func (r *ranking) choose(h *heap, n need) window {
	if r.pressed == (n.excess > 0) && r.spared == n.spared {
		if w := r.takeBest(h); w.end > 0 {
			return w
		}
	}
	r.rank(h.extents, n)
	return r.takeBest(h)
}

func (r *ranking) drop() { r.candidates = r.candidates[:0] }

func (r *ranking) rank(extents []*extent, n need) {
	*r = ranking{candidates: r.candidates[:0], pressed: n.excess > 0, spared: n.spared}
	all := measure(extents)
	usualDeaths := (all.deaths + 1) / float64(all.live+1)
	for first, e := range extents {
		best := candidate{first: e.First}
		for w := (window{first: first, end: first}); w.end < min(first+maxWindow, len(extents)) && !n.spared.has(extents[w.end]); {
			w.grow(extents[w.end])
			if score := float32(w.score(n, usualDeaths)); score > best.score {
				best.length, best.score = int32(w.end-first), score
			}
		}
		r.candidates = append(r.candidates, best)
	}
}

// takeBest removes the best candidate, and those that overlap it.
func (r *ranking) takeBest(h *heap) (w window) {
	var best candidate
	place := 0
	for i, c := range r.candidates {
		if c.score > best.score {
			best, place = c, i
		}
	}
	if best.score == 0 {
		return w
	}
	for i := max(place-maxWindow, 0); i < place+int(best.length); i++ {
		if c := &r.candidates[i]; i+int(c.length) > place {
			c.score = 0
		}
	}
	w.first = h.holder(best.first)
	for w.end = w.first; w.end < w.first+int(best.length); {
		w.grow(h.extents[w.end])
	}
	return w
}
