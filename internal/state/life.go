package state

// changedPace is how much sooner than usual a change must come to show that a key's past says nothing of
// its future, as after a restore that has raised the revision. By chance that happens to one change in so many.
const changedPace = 32

// likelyLife guesses for how many revisions v, which follows old, will be its key's newest change. Zero is very many.
// The file keeps records that die soon apart from the others, and a wrong guess only costs it some copying.
func (v *version) likelyLife(old *version) uint64 {
	if !v.live() { // the next compaction takes it
		return 1
	}
	if old.at.revision == 0 {
		return 0
	}
	last := v.at.revision - old.at.revision
	// Changes that come at random are far better foretold by the mean of their gaps than by the last one.
	mean := (v.at.revision - v.created) / max(v.number-1, 1)
	if v.number == 1 || last < mean/changedPace {
		return uint64(max(last, 1))
	}
	return uint64(max(mean, 1))
}
