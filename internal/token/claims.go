package token

import "time"

// upgradeSlack is how long after it last saw the first cluster version a replica still counts
// a new connection as one from before the upgrade. Its clients may be coming back from its restart.
const upgradeSlack = 2 * longestPause

// TakesBareClaim reports whether a token without a session counts on a connection that was opened then.
// The first release's tokens go on for a TTL after an upgrade, so that no client is cut off. But one that
// was made from a backup is the same in every byte, so they are kept to the connections that were open.
func (k *Keeper) TakesBareClaim(opened time.Time) bool {
	if k.opts.FirstVersion() {
		return true
	}
	last := k.firstVersionAt.Load()
	return last != nil && opened.Before(last.Add(upgradeSlack))
}

// noteVersion passes over a blank file, which knows nothing of the cluster's version.
func (k *Keeper) noteVersion() {
	view := k.opts.Pin()
	defer view.Release()
	if view.Mark().Index > 0 && k.opts.FirstVersion() {
		k.firstVersionAt.Store(new(time.Now()))
	}
}
