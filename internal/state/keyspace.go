package state

import (
	"cmp"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A keyspace finds versions of keys in one view or batch.
type keyspace struct {
	r        backend.Reader
	revision int64 // the newest; during a write it includes that write's changes
	floor    int64 // the oldest that may be read
	// places, unless it is zero, is how many changes of the newest revision count.
	places uint32
	// countsDeleted is set for a write whose rules make it visit every deleted key of a range.
	countsDeleted bool
	// window, if set, is memory for records. Each one that is read then ends the use of the last.
	window *window
}

func keyspaceOf(r backend.Reader) keyspace {
	mark := r.Mark()
	return keyspace{r: r, revision: max(mark.Revision, 1), floor: mark.Floor}
}

// resolve returns the revision that a read asks for, if it can be served.
func (k keyspace) resolve(revision int64) (int64, error) {
	switch {
	case revision <= 0:
		return k.revision, nil
	case revision > k.revision:
		return 0, rpctypes.ErrGRPCFutureRev
	case revision < k.floor:
		return 0, rpctypes.ErrGRPCCompacted
	}
	return revision, nil
}

// lastCompaction is the floor as etcd counts it: -1 before any compaction.
func (k keyspace) lastCompaction() (int64, error) {
	if k.floor > 0 {
		return k.floor, nil
	}
	if flag, err := k.r.Get(schema.MetaBucket, schema.CompactedKey); flag == nil {
		return -1, err
	}
	return 0, nil
}

// newest returns the last change of key, which may be a deletion, or the zero
// version. During a job that is not what a read should see.
func (k keyspace) newest(key []byte) (v version, err error) {
	entry, err := k.r.Get(schema.IndexBucket, key)
	if entry != nil {
		err = v.decodeIndexEntry(key, entry)
	}
	return v, err
}

// get returns key as it was at a revision no older than the floor.
func (k keyspace) get(key []byte, revision int64) (version, error) {
	v, err := k.newest(key)
	if err == nil {
		err = k.rewind(&v, revision)
	}
	if err != nil || v.lease == 0 {
		return v, err
	}
	expiring, err := k.expiringAt(revision)
	v.expireWith(expiring, revision)
	return v, err
}

// end returns the first change that a read at a revision does not see.
func (k keyspace) end(revision int64) locator {
	if revision == k.revision && k.places > 0 {
		return locator{revision, k.places}
	}
	return locator{revision: revision + 1}
}

// rewind takes v back to a revision no older than the floor. It reads only
// records that the sweep must keep: those after that revision, and the version
// that was live at it.
func (k keyspace) rewind(v *version, revision int64) error {
	for end := k.end(revision); !v.at.before(end); {
		link, ok := v.furthestFrom(end)
		if !ok {
			if v.number == 1 || len(v.links) == 0 {
				*v = version{}
				return nil
			}
			link = v.previous()
		}
		if err := k.readRecord(v, link.key()); err != nil {
			return err
		}
	}
	return k.expand(v)
}

// read loads the version that a record has.
func (k keyspace) read(v *version, recordKey []byte) error {
	if err := k.readRecord(v, recordKey); err != nil {
		return err
	}
	return k.expand(v)
}

// readRecord is read for a caller that may not need the value.
func (k keyspace) readRecord(v *version, recordKey []byte) error {
	record, err := k.r.Record(recordKey, k.window.records())
	if err != nil {
		return err
	}
	return v.decodeRecord(recordKey, record)
}

// load fetches the value of a live version.
func (k keyspace) load(v *version) error {
	if v.loaded {
		return nil
	}
	return k.read(v, v.recordKey)
}

// walk visits, in key order, every key of s that was live at a revision. Those that were not are visited
// too, so that the caller can give up in a long run of them, unless the index can pass over that.
// The visitor must copy *v to keep it.
func (k keyspace) walk(s schema.Span, revision int64, visit func(v *version) (more bool, err error)) error {
	if s.Empty() {
		return nil
	}
	expiring, err := k.expiringAt(revision)
	if err != nil {
		return err
	}
	var v version
	return k.scanIndex(s, revision, func(key, entry []byte) (bool, error) {
		if err := v.decodeIndexEntry(key, entry); err != nil {
			return false, err
		}
		if err := k.rewind(&v, revision); err != nil {
			return false, err
		}
		v.expireWith(expiring, revision)
		v.key = key // and not the one in a record, which would keep all of that in memory
		return visit(&v)
	})
}

// scanIndex visits the index's entries in s, or at least those of the keys that were live at a revision.
func (k keyspace) scanIndex(s schema.Span, revision int64, visit func(key, entry []byte) (bool, error)) error {
	index, ok := k.r.(backend.Counter)
	if !ok || !k.mayPassDeleted(index, revision) {
		return schema.Scan(k.r, schema.IndexBucket, s, visit)
	}
	var visitErr error
	err := index.ScanWeighted(schema.IndexBucket, s.From, s.To, func(key, entry []byte, _ uint32) (more bool) {
		more, visitErr = visit(key, entry)
		return more && visitErr == nil
	})
	return cmp.Or(err, visitErr)
}

// mayPassDeleted reports whether every key that the index has as deleted was so at a revision too.
// A queue leaves millions of those until they are compacted, and the index's branches count only the others.
func (k keyspace) mayPassDeleted(index backend.Counter, revision int64) bool {
	return !k.countsDeleted && !index.HasRecordFrom(k.end(revision).key())
}

// records visits the changes from a locator to the end of the newest revision, oldest first. Each is valid only during its visit.
func (k keyspace) records(from locator, visit func(v *version) (more bool, err error)) error {
	k.window = new(window)
	return k.skim(from, func(v *version) (bool, error) {
		if err := k.expand(v); err != nil {
			return false, err
		}
		return visit(v)
	})
}

// skim is records for a visitor that needs few values, and expands those itself.
func (k keyspace) skim(from locator, visit func(v *version) (more bool, err error)) error {
	more := true
	err := k.storedRecords(from, func(v *version) (_ bool, err error) {
		if more = v.at.revision <= k.revision; more {
			more, err = visit(v)
		}
		return more, err
	})
	if err != nil || !more {
		return err
	}
	return k.unwritten(from, visit)
}

// storedRecords is skim for exactly what the file holds, which differs during a job.
func (k keyspace) storedRecords(from locator, visit func(v *version) (more bool, err error)) error {
	var v version
	return schema.Scan(k.r, schema.RecordBucket, schema.Span{From: from.key()}, func(key, record []byte) (bool, error) {
		if err := v.decodeRecord(key, record); err != nil {
			return false, err
		}
		if v.form == recordBase {
			return true, nil
		}
		return visit(&v)
	})
}

// store writes next as the version after old.
// Afterwards next's key and value are the batch's immutable copies.
func store(b *backend.Batch, old, next *version, floor int64) { layout{}.store(b, old, next, floor) }

// store is the function of that name for a layout other than the zero one, which stores next whole.
func (l layout) store(b *backend.Batch, old, next *version, floor int64) {
	next.form, next.endsBase = l.form, old.form == recordDifference && !l.keepsBase
	var links [maxLinkBytes]byte
	indexEntry, record := next.encodeIn(l.room, old.appendSuccessorLinks(links[:0], next.at.revision, floor))
	b.PutRecord(next.recordKey, record, next.likelyLife(old))
	b.PutWeighted(schema.IndexBucket, next.key, indexEntry, next.weight(), old.live())
}
