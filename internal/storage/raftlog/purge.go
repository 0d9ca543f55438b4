package raftlog

// A trimmed entry stays in its segment until that is freed, and a freed file keeps its bytes for as long as it is
// reused and not overwritten. With small entries, either can take very many writes.

// Purge has the log move on to a new file, and delete the present ones when they are freed, in place of reusing them.
func (l *Log) Purge() {
	k := l.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	k.purged.Store(k.segments[len(k.segments)-1].number + 1) // the next may be in the making, from a freed file
	k.wake.Raise()
}

// PurgeEnd returns the index to Trim to, for all that the files held at the last Purge to be deleted.
// ok is false until the log has moved on, which takes a few batches.
func (l *Log) PurgeEnd() (index uint64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	index = l.trimmed
	for _, s := range l.spans {
		if l.keeper.purges(s.segment.number) {
			index = max(index, s.last)
		}
	}
	return index, !l.keeper.purges(l.newest.number)
}

// purges reports whether the file of a segment may have bytes from before the last Purge.
func (k *keeper) purges(segment uint64) bool { return segment <= k.purged.Load() }

// dropPurged removes the freed files that may.
func (k *keeper) dropPurged() error {
	for len(k.freed) > 0 && k.purges(k.freed[0].number) {
		if err := removeIfThere(stepTrimRemove, k.freed[0].path); err != nil {
			return err
		}
		k.freed = k.freed[1:]
	}
	return nil
}
