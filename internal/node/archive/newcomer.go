package archive

// A cluster that comes to a prefix with a directory of its own, after another has stopped shipping there, may be its
// successor or a rehearsal. Both were restored from it with the same settings, so no file tells which.
// Its data is restored only if the operator names it.

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// In returns the target among the files of one cluster. Zero is any.
func (t Target) In(cluster uint64) Target {
	t.cluster = cluster
	return t
}

// keepTo leaves out the files of all other clusters.
func (r *reading) keepTo(cluster uint64) error {
	r.files = r.files.without(func(f file) bool { return f.cluster != cluster })
	if len(r.files) == 0 {
		return fmt.Errorf("it has no file of cluster %x: `swapline snapshot status` lists its clusters", cluster)
	}
	if r.headless == nil && r.head.newest.cluster != cluster {
		r.head, r.headless = head{}, errors.New("another cluster has the last word in it")
	}
	return nil
}

// beginnings returns when each cluster that has files began. A claim remembers that after the first are pruned.
func (r *reading) beginnings() map[uint64]time.Time {
	began := map[uint64]time.Time{}
	for _, f := range r.files {
		if known, ok := began[f.cluster]; !ok || f.end.Time.Before(known) {
			began[f.cluster] = f.end.Time
		}
	}
	for _, c := range r.claims {
		if known, ok := began[c.cluster]; ok {
			began[c.cluster] = earlier(known, c.began)
		}
	}
	return began
}

// requireNoNewcomer fails if another cluster was there before a base's, and no directory went on from one to the other.
func (r *reading) requireNoNewcomer(base file) error {
	if dir, local := r.source.(Dir); local && base.owner == r.head.newest.owner && !isCopy(string(dir)) {
		return nil // the operator has named the very directory that its archiver writes
	}
	began, owners := r.beginnings(), map[uint64]bool{}
	for _, f := range r.files {
		if f.cluster == base.cluster {
			owners[f.owner] = true
		}
	}
	for _, f := range r.files {
		if owners[f.owner] && f.cluster != base.cluster {
			delete(began, f.cluster)
		}
	}
	for _, f := range slices.Backward(r.files) {
		if theirs, ok := began[f.cluster]; ok && theirs.Before(began[base.cluster]) {
			return fmt.Errorf("cluster %x came after cluster %x, whose files end at %v, "+
				"and may be its successor or a rehearsal: pass --cluster with the one that you want",
				base.cluster, f.cluster, f.end)
		}
	}
	return nil
}
