package state

// Only the leader's file is held to the quota. So a partial file stores a rewrite as a difference wherever a whole
// one does, or it could be many times as large.

import (
	"bytes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// partialBases is added to a change's place to give that of its base. It is past every change of a revision.
const partialBases = 1 << 31

// A changeWriter writes the changes of one delta, in order, to a partial file.
type changeWriter struct {
	batch *backend.Batch
	floor int64
	// next is the least locator that a change may have.
	next locator
	// bases are for next's revision. A delta has all of a revision from its first shared change on.
	bases []newBase
}

// write stores v, and returns where the version before it is.
func (w *changeWriter) write(v *version, shared bool) (previous locator, _ error) {
	if v.at.revision != w.next.revision {
		w.storeBases()
	}
	w.next = locator{v.at.revision, v.at.sub + 1}
	old, err := keyspaceOf(w.batch).newest(v.key)
	if err != nil {
		return locator{}, err
	}
	var l layout
	if shared && old.live() && old.created == v.created && old.number+1 == v.number {
		if l, err = w.layOut(&old, v); err != nil {
			return locator{}, err
		}
	}
	l.store(w.batch, &old, v, w.floor)
	return old.at, nil
}

// layOut returns the zero layout if v has too little in common with old.
func (w *changeWriter) layOut(old, v *version) (layout, error) {
	p := borrowPredecessor(old)
	defer p.release()
	if err := p.fetch(keyspaceOf(w.batch)); err != nil {
		return layout{}, err
	}
	place := partialBases + v.at.sub
	// The whole file bounds the history already, and may have stored this change under either rule.
	l, ok := p.asDifference(&Draft{key: v.key, value: v.value, basePlace: place, may: shareAll})
	if ok {
		v.value = bytes.Clone(v.value) // which its record does not hold
	}
	if l.newBase != nil {
		w.bases = append(w.bases, newBase{place, l.newBase})
	}
	return l, nil
}

func (w *changeWriter) storeBases() {
	storeBases(w.batch, w.next.revision, w.bases)
	w.bases = w.bases[:0]
}

func storeBases(b *backend.Batch, revision int64, bases []newBase) {
	for _, base := range bases {
		b.Put(schema.RecordBucket, locator{revision, base.place}.key(), base.record)
	}
}
